//! `CheckTransactions` and `kiroa check`.

use std::{fs, sync::Arc};

use kiroa_client::{ApiError, CheckOptions, Client, ClientError, ClientOptions};
use kiroa_config::ClientRole;
use kiroa_ledger::{Genesis, Ledger, RecordId, Transaction};
use kiroa_reference::Reference;
use kiroa_types::{Block, BlockContext, encode_batch, limits::MAX_PROPOSALS};

use crate::fixture::{Fixture, assert_refused, parse_lines, run_successfully};

fn open_query_client(fixture: &Fixture) -> Client {
    let options = ClientOptions {
        role: Some(ClientRole::Query),
        ..ClientOptions::default()
    };
    Client::open(&fixture.cluster.directory, options).unwrap()
}

fn create_reference(fixture: &Fixture) -> Reference {
    let genesis = Genesis::load(fixture.vector.directory.join("genesis.json")).unwrap();
    Reference::new(Arc::new(Ledger), &genesis)
}

/// Returns the state after a block of `transactions` on `parent`, and the statuses.
fn execute_on(
    parent: &Reference,
    context: BlockContext,
    transactions: &[&[u8]],
) -> (Reference, Vec<u8>) {
    let mut state = parent.clone();
    let block = Block::from_batches(context, &[encode_batch(transactions)]).unwrap();
    let statuses = state.execute_block(&block).unwrap().statuses;
    (state, statuses)
}

fn read_sender_nonce(state: &Reference, transaction: &[u8]) -> Option<u64> {
    let sender = Transaction::parse(transaction)?.body.sender;
    state
        .get_value(&RecordId::Nonce(sender).derive_key())
        .to_counter()
}

/// Compares a check of the transactions of `block` with their execution on `parent`.
async fn assert_check_matches(
    client: &Client,
    parent: &Reference,
    block: &Block,
    options: CheckOptions,
) {
    let (context, transactions) = (*block.context(), Vec::from_iter(block.iter_transactions()));
    let options = CheckOptions {
        fee_recipient: context.fee_recipient,
        ..options
    };
    let report = client
        .check_transactions(&transactions, options)
        .await
        .unwrap();
    assert_eq!(report.parent, parent.header().version);
    let (_, statuses) = execute_on(parent, context, &transactions);
    for (index, result) in report.results.iter().enumerate() {
        let transaction = transactions[index];
        if options.is_independent {
            assert_eq!(
                [result.status][..],
                execute_on(parent, context, &[transaction]).1
            );
            assert_eq!(
                result.expected_nonce,
                read_sender_nonce(parent, transaction)
            );
        } else {
            assert_eq!(result.status, statuses[index]);
            // Each comparison executes the whole prefix again.
            if index % 16 == 0 {
                let (state, _) = execute_on(parent, context, &transactions[..index]);
                assert_eq!(
                    result.expected_nonce,
                    read_sender_nonce(&state, transaction)
                );
            }
        }
    }
}

#[tokio::test]
async fn check_with_query_credentials_matches_the_reference_and_changes_nothing() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 4");
    let (admin, query) = (fixture.open_client(), open_query_client(&fixture));
    let mut reference = create_reference(&fixture);
    for block in &fixture.vector.blocks {
        for is_independent in [false, true] {
            let options = CheckOptions {
                is_independent,
                ..CheckOptions::default()
            };
            assert_check_matches(&query, &reference, block, options).await;
        }
        let header = admin.commit_block(block.clone()).await.unwrap().header;
        assert_eq!(header, reference.execute_block(block).unwrap().header);
    }
}

#[tokio::test]
async fn check_on_a_proposal_needs_no_free_slot_and_fails_once_it_is_abandoned() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 2");
    let (admin, query) = (fixture.open_client(), open_query_client(&fixture));
    let (blocks, mut reference) = (&fixture.vector.blocks, create_reference(&fixture));
    let proposal = admin
        .speculate_block(blocks[0].clone(), None)
        .await
        .unwrap()
        .header
        .version;
    for index in 1..MAX_PROPOSALS {
        let context = BlockContext {
            height: 1,
            fee_recipient: [index as u8; 32],
        };
        let rival = Block::from_batches(context, &[] as &[&[u8]]).unwrap();
        admin.speculate_block(rival, None).await.unwrap();
    }
    assert_check_matches(&query, &reference, &blocks[0], CheckOptions::default()).await;
    reference.execute_block(&blocks[0]).unwrap();
    let options = CheckOptions {
        parent: Some(proposal),
        ..CheckOptions::default()
    };
    assert_check_matches(&query, &reference, &blocks[1], options).await;

    assert_eq!(admin.abandon_proposals(1).await.unwrap(), 16);
    let transactions = Vec::from_iter(blocks[1].iter_transactions());
    let error = query
        .check_transactions(&transactions, options)
        .await
        .unwrap_err();
    assert!(
        matches!(error, ClientError::Api(ApiError::UnknownVersion { .. })),
        "{error}"
    );
}

#[test]
fn check_command_prints_statuses_and_nonces_and_names_its_limits() {
    let fixture = Fixture::start("dense", "--shards 1 --partitions 1");
    fixture.submit_prefix(1);
    fixture.remove_admin_key();
    let create_check = |flags: &str, text: &str| {
        let path = fixture.directory.path().join("transactions.txt");
        fs::write(&path, text).unwrap();
        fixture.create_command(&format!("check {flags} {}", path.display()))
    };
    let lines = Vec::from_iter(
        fixture.vector.blocks[1]
            .iter_transactions()
            .map(|it| format!("0x{}\n", hex::encode(it))),
    );
    let fee_recipient = hex::encode(fixture.vector.blocks[1].context().fee_recipient);
    let flags = format!("--json --fee-recipient {fee_recipient}");
    let results = parse_lines(&run_successfully(&mut create_check(
        &flags,
        &lines.concat(),
    )));
    let statuses = Vec::from_iter(results.iter().map(|result| result["status"].clone()));
    assert_eq!(
        &statuses,
        fixture.vector.expected[2]["statuses"].as_array().unwrap()
    );

    let flags = format!(
        "--parent-height 0 --parent-lineage {}",
        fixture.cluster.config.base.version.lineage
    );
    let statuses = fixture.vector.expected[1]["statuses"].as_array().unwrap();
    let index = statuses.iter().position(|status| status == 0).unwrap();
    let text = format!(
        "{0}\n{0}\n00",
        hex::encode(
            fixture.vector.blocks[0]
                .iter_transactions()
                .nth(index)
                .unwrap()
        )
    );
    let output = run_successfully(&mut create_check(&flags, &text));
    let expected =
        "0  success  expected nonce 0\n1  invalid_nonce  expected nonce 1\n2  malformed\n";
    assert_eq!(String::from_utf8(output).unwrap(), expected);
    for (text, cause) in [
        ("00\n".repeat(1025), "1025 entries, above the limit of 1024"),
        ("00".repeat(300_000), "262144 bytes"),
        ("00\nxyz".to_owned(), "line 2"),
    ] {
        assert_refused(&mut create_check("", &text), cause);
    }
}

#[tokio::test]
async fn queries_below_the_acknowledged_height_get_behind_client() {
    let fixture = Fixture::start("tiny", "--shards 1 --partitions 1");
    let client = open_query_client(&fixture);
    client.acknowledge_height(2);
    let check = client.check_transactions(&[[0]], CheckOptions::default());
    let errors = [check.await.err(), client.get_records(&[], None).await.err()];
    let expected = ApiError::BehindClient {
        committed_height: 0,
        acknowledged_height: 2,
    };
    for error in errors {
        let is_expected = matches!(&error, Some(ClientError::Api(it)) if *it == expected);
        assert!(is_expected, "{error:?}");
    }
    client.get_records(&[], Some(0)).await.unwrap();
}
