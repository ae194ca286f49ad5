//! Speculative execution on real processes, compared with the reference executor.

use std::{fs, sync::Arc};

use kiroa_client::{ApiError, BlockResult, Client, ClientError};
use kiroa_ledger::{Genesis, Ledger};
use kiroa_reference::Reference;
use kiroa_types::{Block, BlockContext, Hash, NodeId, limits};

use crate::fixture::{Fixture, get_diagnostics};

const CLUSTER: &str = "--shards 3 --partitions 2";
const MAX_PROPOSALS: u8 = limits::MAX_PROPOSALS as u8;

/// A block with the reference's state after it.
#[derive(Clone)]
struct Proposal {
    block: Block,
    parent_lineage: Hash,
    state: Reference,
    expected: BlockResult,
}

impl Proposal {
    /// Builds the vector's next block on `parent`. Each `variant` gives another rival.
    fn build(fixture: &Fixture, parent: &Reference, variant: u8) -> Self {
        let (blocks, version) = (&fixture.vector.blocks, parent.header().version);
        let context = BlockContext {
            height: version.height + 1,
            fee_recipient: [variant; 32],
        };
        let template = &blocks[version.height as usize % blocks.len()];
        let batches: Vec<_> = template.iter_batches().collect();
        let block = Block::from_batches(context, &batches).unwrap();
        let mut state = parent.clone();
        let result = state.execute_block(&block).unwrap();
        Self {
            block,
            parent_lineage: version.lineage,
            state,
            expected: BlockResult {
                header: result.header,
                rules: kiroa_types::Rules::default().compute_digest("kiroa-ledger", context.height),
                receipts: Some(result.statuses.into()),
            },
        }
    }

    async fn speculate(&self, client: &Client) -> Result<BlockResult, ClientError> {
        let parent_lineage = Some(self.parent_lineage);
        (client.speculate_block(self.block.clone(), parent_lineage)).await
    }

    async fn finalize(&self, client: &Client) -> Result<BlockResult, ClientError> {
        client.finalize_version(self.expected.header.version).await
    }

    async fn assert_unknown(&self, client: &Client, has_final_rival: bool) {
        let version = self.expected.header.version;
        let result = self.finalize(client).await;
        assert_eq!(
            get_refusal(result),
            ApiError::UnknownVersion {
                version,
                has_final_rival
            }
        );
    }
}

/// Executes `length` consecutive proposals on `parent` and checks each result.
async fn speculate_chain(
    fixture: &Fixture,
    parent: &Reference,
    variant: u8,
    length: u8,
) -> Vec<Proposal> {
    let client = fixture.open_client();
    let mut chain: Vec<Proposal> = Vec::new();
    for _ in 0..length {
        let parent = chain.last().map_or(parent, |proposal| &proposal.state);
        let proposal = Proposal::build(fixture, parent, variant);
        assert_eq!(
            proposal.speculate(&client).await.unwrap(),
            proposal.expected
        );
        chain.push(proposal);
    }
    chain
}

fn start_cluster(init_arguments: &str) -> (Fixture, Client, Reference) {
    let fixture = Fixture::start("dense", init_arguments);
    let genesis = Genesis::load(fixture.cluster.get_genesis_path()).unwrap();
    let client = fixture.open_client();
    (fixture, client, Reference::new(Arc::new(Ledger), &genesis))
}

#[track_caller]
fn get_refusal<T: std::fmt::Debug>(result: Result<T, ClientError>) -> ApiError {
    match result {
        Err(ClientError::Api(error)) => error,
        other => panic!("expected a refusal, found {other:?}"),
    }
}

/// Asserts that queries return the header of `state`, and its value for each key of `other`.
async fn assert_committed(client: &Client, state: &Reference, other: &Reference) {
    let keys: Vec<_> = (other.list_records().into_iter())
        .map(|(key, _)| key)
        .collect();
    for keys in keys.chunks(limits::MAX_QUERY_KEYS) {
        let (header, records) = client.get_records(keys, None).await.unwrap();
        assert_eq!(header, *state.header());
        for record in records {
            assert_eq!(record.value, state.get_value(&record.key).as_bytes());
        }
    }
}

/// Returns whether any file of a state node contains `hash`.
fn is_on_disk(fixture: &Fixture, hash: Hash) -> bool {
    (fixture.cluster.config.topology.list_state_nodes())
        .flat_map(|node| fs::read_dir(fixture.cluster.get_data_directory(node)).unwrap())
        // A checkpoint may rename or delete a file after the listing.
        .filter_map(|entry| fs::read(entry.unwrap().path()).ok())
        .any(|content| content.windows(32).any(|window| window == hash.0))
}

async fn count_executed_transactions(client: &Client) -> u64 {
    let mut count = 0;
    for shard in (0..client.topology().shard_count).map(NodeId::Shard) {
        let diagnostics = get_diagnostics(client, shard).await;
        count += diagnostics.sum_values("executed_transactions");
    }
    count
}

/// P1, P2.
#[tokio::test]
async fn finalizing_a_proposal_commits_its_ancestors_keeps_its_child_and_drops_rivals() {
    let (fixture, client, genesis) = start_cluster(CLUSTER);
    let (chain, rivals) = tokio::join!(
        speculate_chain(&fixture, &genesis, 1, 3),
        speculate_chain(&fixture, &genesis, 2, 3)
    );
    let fork = speculate_chain(&fixture, &chain[0].state, 3, 2).await;
    assert_ne!(
        chain[0].expected.header.state_root,
        rivals[0].expected.header.state_root
    );
    assert_eq!(chain[1].finalize(&client).await.unwrap(), chain[1].expected);
    assert_eq!(client.get_result(1).await.unwrap(), chain[0].expected);
    assert_committed(&client, &chain[1].state, &rivals[2].state).await;
    for rival in rivals.iter().chain(&fork) {
        rival
            .assert_unknown(&client, rival.expected.header.version.height <= 2)
            .await;
    }
    for _ in 0..2 {
        assert_eq!(chain[2].finalize(&client).await.unwrap(), chain[2].expected);
    }
    assert_eq!(client.abandon_proposals(0).await.unwrap(), 0);
}

#[tokio::test]
async fn finalizing_needs_no_shard() {
    let (mut fixture, client, genesis) = start_cluster(CLUSTER);
    let chain = speculate_chain(&fixture, &genesis, 1, 2).await;
    let shards = (0..client.topology().shard_count).map(NodeId::Shard);
    fixture.supervisor.kill_nodes(shards).unwrap();
    assert_eq!(chain[1].finalize(&client).await.unwrap(), chain[1].expected);
}

#[tokio::test]
async fn proposals_reach_neither_queries_nor_disks() {
    let (mut fixture, client, genesis) = start_cluster(CLUSTER);
    let chain = speculate_chain(&fixture, &genesis, 1, 2).await;
    let rivals = speculate_chain(&fixture, &genesis, 2, 2).await;
    assert_committed(&client, &genesis, &chain[1].state).await;
    let not_committed = ApiError::NotCommitted {
        height: 1,
        committed_height: 0,
    };
    assert_eq!(get_refusal(client.get_result(1).await), not_committed);
    let records = client.get_records(&[Hash::ZERO], Some(1)).await;
    assert_eq!(get_refusal(records), not_committed);

    // The commit syncs every log, so any earlier write of a proposal would be in the files.
    chain[0].finalize(&client).await.unwrap();
    fixture.supervisor.kill_nodes(fixture.list_nodes()).unwrap();
    assert!(is_on_disk(&fixture, chain[0].expected.header.block_hash));
    for proposal in [&chain[1], &rivals[0], &rivals[1]] {
        assert!(!is_on_disk(&fixture, proposal.expected.header.block_hash));
    }
    fixture.start_all_nodes();
    assert_committed(&client, &chain[0].state, &chain[1].state).await;
}

#[tokio::test]
async fn abandoned_proposals_are_unknown_until_they_are_proposed_again() {
    let (fixture, client, genesis) = start_cluster(CLUSTER);
    let chain = speculate_chain(&fixture, &genesis, 1, 3).await;
    speculate_chain(&fixture, &genesis, 2, 2).await;
    assert_eq!(client.abandon_proposals(2).await.unwrap(), 3);
    chain[1].assert_unknown(&client, false).await;
    assert_eq!(client.abandon_proposals(0).await.unwrap(), 2);
    chain[0].assert_unknown(&client, false).await;
    let version = chain[0].expected.header.version;
    let orphan = chain[1].speculate(&client).await;
    assert_eq!(
        get_refusal(orphan),
        ApiError::UnknownVersion {
            version,
            has_final_rival: false
        }
    );
    assert_committed(&client, &genesis, &chain[2].state).await;
    speculate_chain(&fixture, &genesis, 1, 3).await;
    assert_eq!(chain[2].finalize(&client).await.unwrap(), chain[2].expected);
}

#[tokio::test]
async fn limit_on_rivals_refuses_proposals_but_not_final_blocks() {
    let (fixture, client, genesis) = start_cluster(CLUSTER);
    for variant in 0..MAX_PROPOSALS {
        speculate_chain(&fixture, &genesis, variant, 1).await;
    }
    let excess = Proposal::build(&fixture, &genesis, MAX_PROPOSALS);
    let expected = ApiError::Busy {
        unit: "proposals".into(),
        limit: MAX_PROPOSALS.into(),
    };
    assert_eq!(get_refusal(excess.speculate(&client).await), expected);
    let result = client.commit_block(excess.block.clone()).await.unwrap();
    assert_eq!(result, excess.expected);
    speculate_chain(&fixture, &excess.state, 1, 1).await;
}

#[tokio::test]
async fn chain_of_proposals_may_be_longer_than_the_pipeline() {
    let (fixture, client, genesis) = start_cluster(CLUSTER);
    let chain = speculate_chain(&fixture, &genesis, 1, MAX_PROPOSALS).await;
    let last = chain.last().unwrap();
    assert_eq!(last.finalize(&client).await.unwrap(), last.expected);
}

/// P1, P4.
#[tokio::test]
async fn finalizing_after_a_restart_executes_the_block_again() {
    let (mut fixture, client, mut state) = start_cluster(CLUSTER);
    let state_nodes: Vec<_> = client.topology().list_state_nodes().collect();
    for nodes in [&state_nodes[..1], &state_nodes, &[NodeId::Coordinator(0)]] {
        let chain = speculate_chain(&fixture, &state, 1, 2).await;
        let mut expected_count = count_executed_transactions(&client).await;
        for &node in nodes {
            fixture.supervisor.restart_node(node).unwrap();
        }
        fixture.wait_until_healthy();
        for replica in client.wait_until_ready().await.unwrap().replicas {
            let committed_height = state.header().version.height;
            assert_eq!(replica.durable_height, committed_height, "{replica:?}");
        }
        for proposal in &chain {
            assert!(!is_on_disk(&fixture, proposal.expected.header.block_hash));
        }
        for proposal in chain {
            let version = proposal.expected.header.version;
            expected_count += proposal.block.transaction_count() as u64;
            let finalized = client
                .finalize_block(version, proposal.block)
                .await
                .unwrap();
            assert_eq!(finalized.result, proposal.expected, "restart of {nodes:?}");
            state = proposal.state;
        }
        // A restarted replica can get outputs that the shards still hold, but a new epoch cannot.
        if nodes == [NodeId::Coordinator(0)] {
            assert!(count_executed_transactions(&client).await >= expected_count);
        }
    }
}

/// P1, P3.
#[tokio::test]
async fn standby_commits_a_proposal_of_the_killed_coordinator() {
    let (mut fixture, client, genesis) =
        start_cluster("--shards 2 --partitions 2 --replicas 3 --coordinators 2");
    let proposal = speculate_chain(&fixture, &genesis, 1, 1).await.remove(0);
    let active = fixture.find_active_coordinator();
    fixture.supervisor.kill_node(active).unwrap();
    proposal.assert_unknown(&client, false).await;
    let version = proposal.expected.header.version;
    let finalized = client
        .finalize_block(version, proposal.block)
        .await
        .unwrap();
    assert!(finalized.is_submitted);
    assert_eq!(finalized.result, proposal.expected);
}

#[tokio::test]
async fn finalizing_a_block_whose_parent_lost_commits_nothing() {
    let (fixture, client, genesis) = start_cluster(CLUSTER);
    let chain = speculate_chain(&fixture, &genesis, 1, 3).await;
    let rival = Proposal::build(&fixture, &genesis, 2);
    client.commit_block(rival.block).await.unwrap();
    let versions = Vec::from_iter(chain.iter().map(|it| it.expected.header.version));
    let finalize =
        |index: usize| client.finalize_block(versions[index], chain[index].block.clone());
    let expected = ApiError::UnknownVersion {
        version: versions[1],
        has_final_rival: true,
    };
    assert_eq!(get_refusal(finalize(1).await), expected);
    let expected = ApiError::HeightGap {
        expected_height: 2,
        height: 3,
    };
    assert_eq!(get_refusal(finalize(2).await), expected);
    let other_height = client.finalize_block(versions[2], chain[1].block.clone());
    assert!(matches!(
        get_refusal(other_height.await),
        ApiError::InvalidRequest(_)
    ));
    // Height 2 is still free.
    let successor = Proposal::build(&fixture, &rival.state, 2);
    let finalized = client.finalize_block(successor.expected.header.version, successor.block);
    assert_eq!(finalized.await.unwrap().result, successor.expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn finalizing_a_block_that_another_chain_has_committed_gets_unknown_version() {
    let (fixture, client, genesis) = start_cluster(CLUSTER);
    let chain = speculate_chain(&fixture, &genesis, 1, 3).await;
    let rival = Proposal::build(&fixture, &genesis, 2);
    let other_client = fixture.open_client();
    for block in [&rival.block, &chain[1].block, &chain[2].block] {
        other_client.commit_block(block.clone()).await.unwrap();
    }
    for proposal in &chain[1..] {
        let version = proposal.expected.header.version;
        let result = client.finalize_block(version, proposal.block.clone()).await;
        let expected = ApiError::UnknownVersion {
            version,
            has_final_rival: true,
        };
        assert_eq!(get_refusal(result), expected);
    }
    // The parent of this block is committed, so the cause is the rival itself.
    let result = client.finalize_block(chain[0].expected.header.version, chain[0].block.clone());
    assert!(matches!(
        get_refusal(result.await),
        ApiError::ConflictingBlock { height: 1, .. }
    ));
}

#[tokio::test]
async fn rival_of_a_committed_block_conflicts_with_it_whether_or_not_it_names_its_parent() {
    let (fixture, client, genesis) = start_cluster(CLUSTER);
    let [block, rival] = [1, 2].map(|variant| Proposal::build(&fixture, &genesis, variant));
    client.commit_block(block.block.clone()).await.unwrap();
    let expected = ApiError::ConflictingBlock {
        height: 1,
        existing: block.expected.header.block_hash,
        submitted: rival.expected.header.block_hash,
    };
    for parent_lineage in [None, Some(rival.parent_lineage)] {
        let result = client.speculate_block(rival.block.clone(), parent_lineage);
        assert_eq!(get_refusal(result.await), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn child_of_a_preloaded_proposal_executes_after_its_shard_and_replica_restart() {
    let (mut fixture, client, genesis) = start_cluster("--shards 1 --partitions 1");
    let parent = Proposal::build(&fixture, &genesis, 1);
    let child = Proposal::build(&fixture, &parent.state, 1);
    client.prepare_uploads().await.unwrap();
    let submission = client.preload_block(parent.block.clone(), &[0]).await;
    assert!(submission.references.is_some());
    let result = client.speculate_block(submission, None).await;
    assert_eq!(result.unwrap(), parent.expected);
    let nodes = [NodeId::Shard(0), "state-0-0".parse().unwrap()];
    fixture.supervisor.kill_nodes(nodes).unwrap();
    fixture.supervisor.start_nodes(nodes).unwrap();
    fixture.wait_until_healthy();
    let mut result = child.speculate(&client).await;
    // A stall of the host can end the epoch, which drops every proposal.
    if let Err(ClientError::Api(ApiError::UnknownVersion { .. })) = result {
        parent.speculate(&client).await.unwrap();
        result = child.speculate(&client).await;
    }
    assert_eq!(result.unwrap(), child.expected);
}
