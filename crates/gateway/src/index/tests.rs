use std::{fs, os::unix::fs::FileExt};

use bytes::Bytes;
use fjall::AbstractTree;
use kiroa_ledger::{Operation, Output, RecordId, SigningKey, TransactionBody};
use kiroa_reference::Reference;
use kiroa_types::{BLOCK_FILE_MAGIC, BlockContext, encode_batch};
use lsm_tree::SeqNo;
use serde_json::json;
use tempfile::TempDir;

use super::{
    layout::{KeyOwner, SUMMARY_KEY, WRITE_PREFIX},
    *,
};
use crate::{
    GatewayError, TransactionState,
    states::{StateResolver, Subject},
};

const BLOCK_COUNT: u64 = 6;
const PAYMENTS_PER_BLOCK: u64 = 60;
const PAYEE: Address = [2; 32];

fn sign_payment(nonce: u64, amount: u64) -> Vec<u8> {
    let key = SigningKey::from_seed([1; 32]);
    let body = TransactionBody {
        chain_id: 1,
        lane: 0,
        asset: 0,
        nonce,
        expiry_height: u64::MAX,
        fee: 1,
        sender: key.address(),
        fee_payer: None,
        memo: &[],
        operation: Operation::Transfer(&[Output::new(PAYEE, amount)]),
    };
    body.sign(&[&key])
}

/// A chain in which every payment has the amount 1, with its block file and index in `directory`.
struct Fixture {
    directory: TempDir,
    genesis: GenesisRecords,
    headers: Vec<Header>,
    /// With their file offsets.
    blocks: Vec<(Block, u64, BlockChanges)>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_funded_address(SigningKey::from_seed([1; 32]).address())
    }

    fn with_funded_address(address: &Address) -> Self {
        let directory = TempDir::new().unwrap();
        let genesis = json!({
            "chain_id": 1,
            "min_fee": 1,
            "assets": [{"id": 0, "issuer": Hash::ZERO}],
            "balances": [{"address": Hash(*address), "asset": 0, "amount": 1_000_000}],
        });
        let path = directory.path().join("genesis.json");
        fs::write(&path, genesis.to_string()).unwrap();
        let genesis = GenesisRecords::read(File::open(&path).unwrap(), &path, directory.path());
        let genesis = genesis.unwrap();
        let mut reference = Reference::new(Arc::new(Ledger), &genesis);
        let (mut headers, mut blocks) = (vec![*reference.header()], Vec::new());
        let mut bytes = BLOCK_FILE_MAGIC.to_vec();
        for height in 1..=BLOCK_COUNT {
            let nonces = (height - 1) * PAYMENTS_PER_BLOCK..height * PAYMENTS_PER_BLOCK;
            let batch = encode_batch(&Vec::from_iter(nonces.map(|it| sign_payment(it, 1))));
            let context = BlockContext {
                height,
                fee_recipient: [0; 32],
            };
            let block = Block::from_batches(context, &[batch]).unwrap();
            let result = reference.execute_block(&block).unwrap();
            let records = reference.list_records().into_iter();
            let records =
                records.map(|(key, value)| (key, Bytes::copy_from_slice(value.as_bytes())));
            let changes = BlockChanges {
                header: result.header,
                receipts: result.statuses.into(),
                records: records.collect(),
            };
            headers.push(result.header);
            blocks.push((block.clone(), bytes.len() as u64, changes));
            bytes.extend_from_slice(block.as_bytes());
        }
        fs::write(directory.path().join("blocks.bin"), bytes).unwrap();
        Self {
            directory,
            genesis,
            headers,
            blocks,
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Opens the index as a gateway does, and extends it up to `end_height`.
    fn open_index(&self, end_height: u64) -> Result<Index, GatewayError> {
        let index = Index::open(&self.get_path("index"))?;
        for height in index.list_end_heights(0)? {
            let header = &self.headers[height as usize];
            if !index.matches_result(header, compute_header_hash(header, Ledger))? {
                return Err(GatewayError::OtherChain(height));
            }
        }
        let mut chain = match index.read_chain(Ledger)? {
            Some(chain) => chain,
            None => index.import_genesis(&self.genesis, &self.headers[0], Ledger)?,
        };
        if index.has_unnumbered_genesis() {
            index.check_genesis(&self.genesis)?;
        }
        index.check_unnumbered_writes(chain.version.height, &self.get_path("blocks.bin"))?;
        let heights = chain.version.height as usize..end_height as usize;
        for (block, offset, changes) in &self.blocks[heights] {
            index.write_block(index.prepare_block(&mut chain, block, *offset, changes))?;
        }
        Ok(index)
    }

    /// Checks the state of every payment and of a rival, the history, and the balance at each height.
    fn check_answers(&self, index: Index) -> Result<(), IndexError> {
        let balance_key = RecordId::Balance(0, &PAYEE).derive_key();
        for height in 0..=BLOCK_COUNT {
            let balance = index.read_counter(&balance_key, height)?;
            assert_eq!(balance, height * PAYMENTS_PER_BLOCK);
        }
        let newest = Position {
            height: BLOCK_COUNT,
            index: u32::MAX,
        };
        let history = index.list_receipts(&ListKey::Party(PAYEE), newest, usize::MAX)?;
        assert_eq!(history.len() as u64, BLOCK_COUNT * PAYMENTS_PER_BLOCK);
        let payments = self.blocks.iter().flat_map(|it| it.0.iter_transactions());
        let mut subjects = Vec::from_iter(payments.map(Subject::from_transaction));
        subjects.push(Subject::from_transaction(&sign_payment(0, 2)));
        let reports =
            StateResolver::new(Arc::new(index)).find_final_states(&subjects, BLOCK_COUNT)?;
        let mut states = Vec::from_iter(reports.into_iter().map(|it| it.unwrap().state));
        assert_eq!(states.pop(), Some(TransactionState::Rejected));
        assert!(states.iter().all(|&it| it == TransactionState::Committed));
        Ok(())
    }

    /// Rewrites the stripe `name` with only the entries that are `is_kept`.
    fn filter_stripe(&self, name: &str, is_kept: impl Fn(&[u8]) -> bool) {
        let path = self.get_path("index").join(name);
        let database = fjall::Database::builder(&path).open().unwrap();
        let keyspace = database.keyspace("entries", Default::default).unwrap();
        let pairs = keyspace.iter().map(|it| it.into_inner().unwrap());
        let pairs = pairs.filter(|(key, _)| is_kept(key));
        let entries = Vec::from_iter(pairs.map(|(key, value)| Entry::new(&key, &value)));
        drop((keyspace, database));
        fs::remove_dir_all(&path).unwrap();
        // The owner of a new database is not verified.
        let store = Store::open(&path, KeyOwner::Rejections, MEMTABLE_BYTES).unwrap();
        store.write_entries(entries, PersistMode::Buffer).unwrap();
    }

    /// Leaves the entries that release 71430b70 writes.
    fn remove_write_numbers(&self) {
        (0..STRIPE_COUNT).into_par_iter().for_each(|index| {
            let is_kept = |key: &[u8]| key != SUMMARY_KEY && !key.starts_with(&WRITE_PREFIX);
            self.filter_stripe(&format!("stripe-{index}"), is_kept);
        });
    }
}

/// Returns the length of `journal` without the zeros of its preallocation.
fn find_written_length(journal: &Path) -> u64 {
    let mut bytes = vec![0; (fs::metadata(journal).unwrap().len() as usize).min(1 << 20)];
    File::open(journal)
        .unwrap()
        .read_exact_at(&mut bytes, 0)
        .unwrap();
    bytes
        .iter()
        .rposition(|&it| it != 0)
        .map_or(0, |it| it as u64 + 1)
}

#[test]
fn stripe_whose_older_journal_is_damaged_is_refused_until_it_is_removed() {
    let fixture = Fixture::new();
    let journal = fixture.get_path("index/stripe-3/0.jnl");
    let lengths = [2, 4, BLOCK_COUNT].map(|height| {
        drop(fixture.open_index(height).unwrap());
        find_written_length(&journal) as usize
    });
    // The journal was rotated after height 4, and the older one has a sector of zeros.
    let mut bytes = fs::read(&journal).unwrap();
    fs::write(
        journal.with_file_name("1.jnl"),
        &bytes[lengths[1]..lengths[2]],
    )
    .unwrap();
    bytes[lengths[0]..][..512].fill(0);
    fs::write(&journal, &bytes[..lengths[1]]).unwrap();
    for _ in 0..2 {
        let error = fixture.open_index(BLOCK_COUNT).err().unwrap().to_string();
        assert!(error.contains("index/stripe-3 is damaged"), "{error}");
    }
    fs::remove_dir_all(journal.parent().unwrap()).unwrap();
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    fixture.check_answers(index).unwrap();
}

#[test]
fn index_of_an_earlier_release_opens_unless_it_has_a_gap() {
    let fixture = Fixture::new();
    drop(fixture.open_index(BLOCK_COUNT - 1).unwrap());
    fixture.remove_write_numbers();
    let index = Index::open(&fixture.get_path("index")).unwrap();
    let chain = index.read_chain(Ledger).unwrap().unwrap();
    assert_eq!(chain.version.height, BLOCK_COUNT - 1);
    drop(index);
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    fixture.check_answers(index).unwrap();
    fixture.remove_write_numbers();
    let payments = fixture.blocks[2].0.iter_transactions();
    let ids = Vec::from_iter(payments.map(|it| Envelope::parse(it).unwrap().compute_id()));
    let is_in_block = |key: &[u8]| {
        let is_receipt = ids
            .iter()
            .any(|id| key == encode_key(Table::Transactions, id));
        is_receipt || key.windows(8).any(|it| it == (!3u64).to_be_bytes())
    };
    let name = format!("stripe-{}", find_stripe(&ids[0]));
    fixture.filter_stripe(&name, |key| !is_in_block(key));
    let error = fixture.open_index(BLOCK_COUNT).err().unwrap().to_string();
    assert!(error.contains(&format!("{name} is damaged")), "{error}");
}

#[test]
fn index_of_an_earlier_release_that_lacks_a_record_of_the_genesis_is_refused() {
    let key = RecordId::Balance(0, SigningKey::from_seed([1; 32]).address()).derive_key();
    let name = format!("stripe-{}", find_stripe(&key));
    for height in [0, BLOCK_COUNT] {
        let fixture = Fixture::new();
        drop(fixture.open_index(height).unwrap());
        fixture.remove_write_numbers();
        fixture.filter_stripe(&name, |it| it != encode_record_key(&key, 0));
        let error = fixture.open_index(height).err().unwrap().to_string();
        assert!(error.contains(&format!("{name} is damaged")), "{error}");
    }
}

#[test]
fn stripe_whose_journal_was_deleted_keeps_its_later_writes() {
    let fixture = Fixture::new();
    let index = fixture.open_index(3).unwrap();
    index.stripes[3].store.flush_memtable().unwrap();
    drop(index);
    fs::remove_file(fixture.get_path("index/stripe-3/0.jnl")).unwrap();
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    index.stripes[3].store.flush_memtable().unwrap();
    drop(index);
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    fixture.check_answers(index).unwrap();
}

#[test]
fn rejection_after_the_deletion_of_a_journal_survives_a_restart() {
    let fixture = Fixture::new();
    let store_rejection = |index: &Index, byte| {
        let rejection = (Hash([byte; 32]), ErrorDetail::new("expired", ""));
        index.store_rejections(&[rejection]).unwrap();
    };
    let index = fixture.open_index(0).unwrap();
    (0..10).for_each(|byte| store_rejection(&index, byte));
    index.rejections.stores.read()[0].flush_memtable().unwrap();
    drop(index);
    fs::remove_file(fixture.get_path("index/rejections/0.jnl")).unwrap();
    store_rejection(&fixture.open_index(0).unwrap(), 10);
    let index = fixture.open_index(0).unwrap();
    assert!(index.find_rejection(&Hash([10; 32])).unwrap().is_some());
}

#[test]
fn index_of_other_results_is_refused() {
    let mut fixture = Fixture::new();
    let (index, header) = (fixture.open_index(3).unwrap(), fixture.headers[3]);
    let other_rules = Ledger::from_rules(&"1,2@2".parse().unwrap()).unwrap();
    let header_hash = compute_header_hash(&header, other_rules);
    assert!(!index.matches_result(&header, header_hash).unwrap());
    drop(index);
    fixture.headers[3].state_root = Hash::ZERO;
    let assert_refused = || {
        assert!(matches!(
            fixture.open_index(3),
            Err(GatewayError::OtherChain(3))
        ))
    };
    assert_refused();
    fixture.remove_write_numbers();
    assert_refused();
    fs::remove_dir_all(fixture.get_path("index/stripe-0")).unwrap();
    fs::remove_dir_all(fixture.get_path("index/rejections")).unwrap();
    fixture.headers[3].version.lineage = Hash::ZERO;
    assert!(matches!(
        fixture.open_index(3),
        Err(GatewayError::OtherChain(3))
    ));
}

#[test]
fn interrupted_import_leaves_nothing_for_another_genesis() {
    let (first, second) = (Fixture::with_funded_address(&PAYEE), Fixture::new());
    let index = first.open_index(0).unwrap();
    let (id, cause) = (Hash([5; 32]), ErrorDetail::new("wrong_chain", ""));
    index.store_rejections(&[(id, cause)]).unwrap();
    drop(index);
    (0..STRIPE_COUNT).into_par_iter().for_each(|index| {
        first.filter_stripe(&format!("stripe-{index}"), |key| key != PROGRESS_KEY);
    });
    fs::rename(first.get_path("index"), second.get_path("index")).unwrap();
    let index = second.open_index(BLOCK_COUNT).unwrap();
    assert!(index.find_rejection(&id).unwrap().is_none());
    second.check_answers(index).unwrap();
}

#[test]
fn second_gateway_is_refused() {
    let directory = TempDir::new().unwrap();
    let _index = Index::open(directory.path()).unwrap();
    assert!(matches!(
        Index::open(directory.path()),
        Err(IndexError::Locked(_))
    ));
}

fn read_files(directory: &Path, files: &mut Vec<(PathBuf, Vec<u8>)>) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            read_files(&path, files);
            continue;
        }
        let mut bytes = fs::read(&path).unwrap();
        if path.extension().is_some_and(|it| it == "jnl") {
            bytes.truncate(find_written_length(&path) as usize);
        }
        files.push((path, bytes));
    }
}

/// Moves the entries of the database in `directory` from its journal to tables of one block each.
fn compact_database(directory: &Path) {
    let database = fjall::Database::builder(directory).open().unwrap();
    let keyspace = database.keyspace("entries", Default::default).unwrap();
    keyspace.rotate_memtable_and_wait().unwrap();
    keyspace.tree.major_compact(1, SeqNo::MAX).unwrap();
}

fn is_manifest(path: &Path) -> bool {
    let current = fs::read(path.with_file_name("current"));
    current.is_ok_and(|it| path.ends_with(format!("v{}", it[0])))
}

/// Lists damaged contents for the file at `path`; `None` deletes it.
fn list_variants(path: &Path, original: &[u8]) -> Vec<Option<Vec<u8>>> {
    let mut variants = vec![None, Some(Vec::new())];
    let flip_bits = |offset: usize, mask: u8| {
        let mut flipped = original.to_vec();
        flipped[offset] ^= mask;
        flipped
    };
    for offset in [0, original.len() / 2, original.len().saturating_sub(1)] {
        if offset < original.len() {
            let mut zeroed = original.to_vec();
            zeroed[offset..original.len().min(offset + 512)].fill(0);
            variants.extend([flip_bits(offset, 1), zeroed, original[..offset].to_vec()].map(Some));
        }
    }
    if is_manifest(path) {
        // These bytes have the counts of levels, runs and tables, and the first two table ids.
        variants.extend(
            (0..16)
                .chain([48])
                .flat_map(|offset| [1, 2].map(|it| Some(flip_bits(offset, it)))),
        );
    }
    if path.extension().is_some_and(|it| it == "jnl") && !original.is_empty() {
        // No checksum covers the sequence number in bytes 5 to 12 of a batch.
        let previous_end =
            (original[..original.len() - 1].windows(4)).rposition(|it| it == b"FJL\x03");
        for start in [0, previous_end.map_or(0, |it| it + 4)] {
            let flips = [(5, 1), (5, 4), (6, 1), (12, 0x20), (12, 0x80)];
            variants.extend(flips.map(|(offset, mask)| Some(flip_bits(start + offset, mask))));
        }
    }
    variants
}

/// Damages each file of the database `name` in turn, or replaces it with another one. It has tables,
/// and later writes in its journal, whose truncation is also what a power loss does to unsynced writes.
fn check_damaged_files(name: &str) {
    let fixture = Fixture::new();
    let directory = fixture.get_path("index").join(name);
    let other_directory = fixture.get_path("index/stripe-3");
    let index = fixture.open_index(3).unwrap();
    let rival = Subject::from_transaction(&sign_payment(0, 2));
    let cause = ErrorDetail::new("nonce_used", "");
    index.store_rejections(&[(rival.id, cause)]).unwrap();
    drop(index);
    compact_database(&directory);
    compact_database(&other_directory);
    // Each start after the damage has a block to write.
    drop(fixture.open_index(BLOCK_COUNT - 1).unwrap());
    let (mut files, mut other_files) = (Vec::new(), Vec::new());
    read_files(&directory, &mut files);
    read_files(&other_directory, &mut other_files);
    let is_table = |path: &Path| path.parent().unwrap().ends_with("tables");
    let tables = Vec::from_iter(files.iter().filter(|it| is_table(&it.0)));
    assert!(tables.len() > if name == "rejections" { 1 } else { 2 });
    let check_changes = |changes: &[(&PathBuf, Option<&Vec<u8>>)]| {
        fs::remove_dir_all(&directory).unwrap();
        for (path, original) in &files {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            let change = changes.iter().find(|it| it.0 == path);
            if let Some(bytes) = change.map_or(Some(original), |it| it.1) {
                fs::write(path, bytes).unwrap();
            }
        }
        for (path, bytes) in changes {
            println!("{path:?}: {:?} bytes", bytes.map(Vec::len));
        }
        // The first start may delete, truncate or compact the damaged file.
        for _ in 0..2 {
            let index = fixture.open_index(BLOCK_COUNT);
            if let Err(error) = index.and_then(|it| Ok(fixture.check_answers(it)?)) {
                let message = error.to_string();
                assert!(message.contains(directory.to_str().unwrap()), "{message}");
            }
        }
    };
    for (path, original) in &files {
        let mut variants = list_variants(path, original);
        let other_path = other_directory.join(path.strip_prefix(&directory).unwrap());
        let other_file = other_files.iter().find(|it| it.0 == other_path);
        variants.extend(other_file.map(|it| Some(it.1.clone())));
        if is_table(path) {
            let other_tables = other_files.iter().filter(|it| is_table(&it.0));
            variants.extend(other_tables.map(|it| Some(it.1.clone())));
        }
        variants.sort();
        variants.dedup();
        for variant in variants {
            check_changes(&[(path, variant.as_ref())]);
        }
    }
    for pair in tables.windows(2) {
        let (left, right) = (pair[0], pair[1]);
        check_changes(&[(&left.0, Some(&right.1))]);
        check_changes(&[(&left.0, Some(&right.1)), (&right.0, Some(&left.1))]);
    }
}

#[test]
fn databases_that_exchanged_their_names_are_refused() {
    let fixture = Fixture::new();
    drop(fixture.open_index(BLOCK_COUNT).unwrap());
    let exchange_names = |name| {
        let paths = ["index/stripe-2", name, "temporary"].map(|it| fixture.get_path(it));
        for (source, target) in [(0, 2), (1, 0), (2, 1)] {
            fs::rename(&paths[source], &paths[target]).unwrap();
        }
    };
    for name in ["index/stripe-3", "index/rejections"] {
        exchange_names(name);
        let error = fixture.open_index(BLOCK_COUNT).err().unwrap().to_string();
        assert!(error.contains("keys of another database"), "{error}");
        exchange_names(name);
    }
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    fixture.check_answers(index).unwrap();
}

#[test]
#[should_panic(expected = "the stripe has another chain's entries")]
fn table_from_the_same_stripe_of_another_index_is_refused() {
    let fixtures = [Fixture::new(), Fixture::with_funded_address(&PAYEE)];
    let balance_key = RecordId::Balance(0, &PAYEE).derive_key();
    let name = format!("index/stripe-{}", find_stripe(&Hash(balance_key.0)));
    let [target, source] = fixtures.each_ref().map(|fixture| {
        drop(fixture.open_index(0).unwrap());
        compact_database(&fixture.get_path(&name));
        drop(fixture.open_index(1).unwrap());
        fixture.get_path(&name)
    });
    let mut files = Vec::new();
    read_files(&source.join("keyspaces/1/tables"), &mut files);
    for (path, bytes) in files {
        fs::write(target.join(path.strip_prefix(&source).unwrap()), bytes).unwrap();
    }
    if let Ok(index) = fixtures[0].open_index(1)
        && let Ok(balance) = index.read_counter(&balance_key, 0)
    {
        assert_eq!(balance, 0, "the stripe has another chain's entries");
    }
}

#[test]
#[should_panic(expected = "the rejection is forgotten")]
fn damage_to_the_journal_of_the_rejections_forgets_none() {
    let (fixture, id) = (Fixture::new(), Hash([1; 32]));
    let index = fixture.open_index(0).unwrap();
    (index.store_rejections(&[(id, ErrorDetail::new("expired", ""))])).unwrap();
    drop(index);
    let path = fixture.get_path("index/rejections/0.jnl");
    let journal = File::options().write(true).open(path).unwrap();
    journal.write_all_at(&[0; 512], 0).unwrap();
    if let Ok(index) = fixture.open_index(0)
        && let Ok(rejection) = index.find_rejection(&id)
    {
        assert!(rejection.is_some(), "the rejection is forgotten");
    }
}

/// One kill left a keyspace that the meta keyspace does not name, and another interrupted its removal.
#[test]
fn database_with_a_partly_removed_unnamed_keyspace_opens() {
    let directory = TempDir::new().unwrap();
    let [complete, interrupted] = ["complete", "interrupted"].map(|it| directory.path().join(it));
    let open_store = |path: &Path| Store::open(path, KeyOwner::Rejections, MEMTABLE_BYTES);
    drop(open_store(&complete).unwrap());
    drop(fjall::Database::builder(&interrupted).open().unwrap());
    fs::create_dir(interrupted.join("keyspaces/1")).unwrap();
    let name = "keyspaces/1/current";
    fs::copy(complete.join(name), interrupted.join(name)).unwrap();
    let store = open_store(&interrupted).unwrap();
    let entries = vec![Entry::new(&PROGRESS_KEY, b"value")];
    store.write_entries(entries, PersistMode::Buffer).unwrap();
    drop(store);
    let value = open_store(&interrupted)
        .unwrap()
        .read_latest_value(&PROGRESS_KEY);
    assert_eq!(value.unwrap().as_deref(), Some(&b"value"[..]));
}

#[test]
fn incomplete_table_that_no_manifest_lists_is_ignored() {
    let fixture = Fixture::new();
    drop(fixture.open_index(BLOCK_COUNT).unwrap());
    compact_database(&fixture.get_path("index/stripe-2"));
    let tables = fixture.get_path("index/stripe-2/keyspaces/1/tables");
    let table = fs::read_dir(&tables).unwrap().next().unwrap().unwrap();
    let bytes = fs::read(table.path()).unwrap();
    fs::write(tables.join("98"), []).unwrap();
    fs::write(tables.join("99"), &bytes[..bytes.len() / 2]).unwrap();
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    fixture.check_answers(index).unwrap();
}

#[test]
fn damage_to_any_file_of_a_stripe_gives_right_answers_or_names_the_stripe() {
    check_damaged_files(&format!("stripe-{}", find_stripe(&Hash(PAYEE))));
}

#[test]
fn damage_to_any_file_of_the_rejections_gives_right_answers_or_names_them() {
    check_damaged_files("rejections");
}

#[test]
fn stripes_that_lose_different_unsynced_writes_are_completed() {
    let fixture = Fixture::new();
    drop(fixture.open_index(0).unwrap());
    let journals =
        (0..STRIPE_COUNT).map(|it| fixture.get_path(&format!("index/stripe-{it}/0.jnl")));
    let journals = Vec::from_iter(journals.map(|path| (find_written_length(&path), path)));
    for round in 0..3 {
        drop(fixture.open_index(BLOCK_COUNT).unwrap());
        for (index, (synced_length, path)) in (0..).zip(&journals) {
            let unsynced_length = find_written_length(path) - synced_length;
            let length = synced_length + unsynced_length * ((index * 5 + round) % 16) / 15;
            let journal = File::options().write(true).open(path).unwrap();
            journal.set_len(length).unwrap();
        }
        let index = fixture.open_index(BLOCK_COUNT).unwrap();
        fixture.check_answers(index).unwrap();
    }
}

#[test]
fn index_of_an_earlier_release_opens_with_a_damaged_block() {
    let fixture = Fixture::new();
    drop(fixture.open_index(BLOCK_COUNT).unwrap());
    fixture.remove_write_numbers();
    let path = fixture.get_path("blocks.bin");
    let mut bytes = fs::read(&path).unwrap();
    // The second block's fee recipient.
    bytes[fixture.blocks[1].1 as usize + 20] ^= 1;
    fs::write(&path, bytes).unwrap();
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    fixture.check_answers(index).unwrap();
}

#[test]
fn index_that_an_earlier_release_continued_needs_no_header_below_the_base() {
    let fixture = Fixture::new();
    let index = fixture.open_index(1).unwrap();
    for stripe in &index.stripes {
        let mut progress = stripe.read_progress().unwrap().unwrap();
        progress.version = fixture.headers[3].version;
        let entries = vec![Entry::new(&PROGRESS_KEY, &encode_value(&progress))];
        (stripe.store.write_entries(entries, PersistMode::Buffer)).unwrap();
    }
    assert_eq!(index.list_end_heights(1).unwrap(), [1, 3].into());
    assert_eq!(index.list_end_heights(2).unwrap(), [3].into());
}

/// That release could continue a restored chain with a new block file.
#[test]
fn index_of_an_earlier_release_opens_with_a_block_file_that_lacks_its_blocks() {
    let fixture = Fixture::new();
    drop(fixture.open_index(BLOCK_COUNT).unwrap());
    fixture.remove_write_numbers();
    fs::write(fixture.get_path("blocks.bin"), BLOCK_FILE_MAGIC).unwrap();
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    fixture.check_answers(index).unwrap();
}

#[test]
fn checked_writes_of_an_earlier_release_survive_later_damage_to_their_journal() {
    let fixture = Fixture::new();
    drop(fixture.open_index(3).unwrap());
    fixture.remove_write_numbers();
    let name = format!("index/stripe-{}/0.jnl", find_stripe(&Hash(PAYEE)));
    let journal = fixture.get_path(&name);
    let unnumbered_length = find_written_length(&journal) as usize;
    drop(fixture.open_index(BLOCK_COUNT).unwrap());
    // The journal was rotated at the upgrade, and the older one has a sector of zeros.
    let mut bytes = fs::read(&journal).unwrap();
    bytes.truncate(find_written_length(&journal) as usize);
    let numbered_bytes = bytes.split_off(unnumbered_length);
    fs::write(journal.with_file_name("1.jnl"), numbered_bytes).unwrap();
    bytes[..512].fill(0);
    fs::write(&journal, bytes).unwrap();
    let index = fixture.open_index(BLOCK_COUNT).unwrap();
    fixture.check_answers(index).unwrap();
}

#[test]
fn recent_blocks_are_bounded_by_their_receipts() {
    let mut blocks = RecentBlocks::default();
    for (height, receipt_count) in [(1, 400_000), (2, 400_000), (3, 400_000), (4, 1_100_000)] {
        let mut block = RecentBlock {
            height,
            ..RecentBlock::default()
        };
        block.receipts.reserve(receipt_count);
        blocks.push_block(block);
        assert!(blocks.list_blocks(height - 1, height).is_some());
        assert_eq!(blocks.list_blocks(0, height).is_some(), height < 3);
    }
}
