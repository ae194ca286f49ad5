use std::{collections::BTreeMap, fs};

use kiroa_ledger::{Operation, Output, SigningKey, TransactionBody, encode_timestamp};
use kiroa_storage::{Disk, MemoryDisk};
use kiroa_types::{BlockContext, Header, HistoryId, StateVersion, encode_batch};
use tempfile::TempDir;

use super::*;

const BLOCK_NAME: &str = "blocks.bin";
const CHECKSUM_NAME: &str = "blocks.bin.checksums";

fn sign_payment(nonce: u64) -> Vec<u8> {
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
        operation: Operation::Transfer(&[Output::new([2; 32], 5)]),
    };
    body.sign(&[&key])
}

fn create_block(height: u64, transactions: &[Vec<u8>]) -> Block {
    let context = BlockContext {
        height,
        fee_recipient: [0; 32],
    };
    let batches = Vec::from_iter(transactions.chunks(4).map(encode_batch));
    Block::from_batches(context, &batches).unwrap()
}

/// Creates a block from height 1 on for each of `payment_counts`.
fn create_chain(payment_counts: &[u64]) -> Vec<Block> {
    let create = |(height, &count): (u64, &u64)| {
        let nonces = height * 100..height * 100 + count;
        create_block(height, &Vec::from_iter(nonces.map(sign_payment)))
    };
    (1..).zip(payment_counts).map(create).collect()
}

fn encode_blocks(blocks: &[Block]) -> Vec<u8> {
    let bytes = blocks.iter().flat_map(|it| it.as_bytes().iter());
    BLOCK_FILE_MAGIC.iter().chain(bytes).copied().collect()
}

/// A model of a cluster, whose results have only the lineage and the rules.
#[derive(Clone)]
struct Cluster {
    /// From the base on.
    headers: Vec<Header>,
    rules: Rules,
    genesis: Option<StateVersion>,
    history_id: HistoryId,
}

impl Cluster {
    fn new(blocks: &[Block]) -> Self {
        let mut cluster = Self {
            headers: vec![Header::from_genesis_root(Hash([3; 32]))],
            rules: Rules::default(),
            genesis: None,
            history_id: HistoryId(Hash([1; 32])),
        };
        blocks.iter().for_each(|it| cluster.commit_block(it));
        cluster
    }

    /// Returns a cluster whose base is the last of `blocks`.
    fn restore(blocks: &[Block], has_genesis: bool) -> Self {
        let mut cluster = Self::new(blocks);
        cluster.genesis = has_genesis.then_some(cluster.headers[0].version);
        cluster.headers.drain(..blocks.len());
        cluster.history_id = HistoryId(Hash([2; 32]));
        cluster
    }

    fn get_header(&self) -> Header {
        *self.headers.last().unwrap()
    }

    fn get_state(&self) -> ClusterState {
        ClusterState {
            history_id: self.history_id,
            committed: self.get_header(),
            base: self.headers[0],
            rules: self.rules.clone(),
            ancestor: None,
            block_hashes: BTreeMap::new(),
        }
    }

    fn get_height(&self) -> u64 {
        self.get_header().version.height
    }

    fn commit_block(&mut self, block: &Block) {
        assert_eq!(block.context().height, self.get_height() + 1);
        let (parent, block_hash) = (self.get_header(), block.compute_hash());
        self.headers.push(Header {
            version: parent.version.derive_child(&block_hash),
            block_hash,
            ..parent
        });
    }

    fn get_result(&self, height: u64) -> BlockResult {
        BlockResult {
            header: self.headers[(height - self.headers[0].version.height) as usize],
            receipts: None,
            rules: self.rules.compute_digest("ledger", height),
        }
    }
}

/// A log on a memory disk. Removed bytes go to `directory`.
struct Fixture {
    disk: MemoryDisk,
    directory: TempDir,
}

impl Fixture {
    /// Has the block file `bytes`, and no checksums.
    fn new(bytes: &[u8]) -> Self {
        let fixture = Self {
            disk: MemoryDisk::new(),
            directory: TempDir::new().unwrap(),
        };
        fixture.replace_files(bytes, &[]);
        fixture
    }

    /// Has logged and committed `blocks` on `cluster`.
    fn with_commits(cluster: &mut Cluster, blocks: &[Block]) -> Self {
        let fixture = Self::new(BLOCK_FILE_MAGIC);
        fixture.run_sequencer(cluster, blocks).unwrap();
        fixture
    }

    fn replace_files(&self, blocks: &[u8], checksums: &[u8]) {
        let files = [(BLOCK_NAME, blocks), (CHECKSUM_NAME, checksums)];
        let files = files.map(|(name, bytes)| (name.to_owned(), bytes.to_vec()));
        self.disk.replace_files(BTreeMap::from(files));
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        self.disk.export_files().remove(name).unwrap()
    }

    fn open_log(&self) -> Result<BlockLog, BlockLogError> {
        let [blocks, checksums] =
            [BLOCK_NAME, CHECKSUM_NAME].map(|it| self.disk.open_file(it, false));
        let path = self.directory.path().join(BLOCK_NAME);
        BlockLog::from_files(&path, blocks?, checksums?)
    }

    /// Starts as a sequencer does, and then logs and commits those of `blocks` that are new.
    fn run_sequencer(&self, cluster: &mut Cluster, blocks: &[Block]) -> Result<(), BlockLogError> {
        let (mut log, base, height) = (self.open_log()?, cluster.headers[0], cluster.get_height());
        let ancestor = match log.find_recorded_result(base.version.height..=height)? {
            Some(height) => {
                log.check_result(&cluster.get_result(height))?;
                Some(cluster.get_result(height).header.version)
            }
            None if height > 0 && cluster.headers.len() == 1 => cluster.genesis,
            None => Some(base.version),
        };
        let mut state = ClusterState {
            ancestor,
            ..cluster.get_state()
        };
        if let Err(error) = log.recover(&state) {
            let heights = state.list_disputed_heights(&error).ok_or(error)?;
            let hashes = heights.map(|it| (it, cluster.get_result(it).header.block_hash));
            state.block_hashes = hashes.collect();
            log.recover(&state)?;
        }
        for block in log.read_blocks_above(height)? {
            cluster.commit_block(&block?);
            log.record_result(&cluster.get_result(cluster.get_height()))?;
        }
        let height = cluster.get_height();
        for block in blocks.iter().filter(|it| it.context().height > height) {
            log.append_block(block)?;
            cluster.commit_block(block);
            log.record_result(&cluster.get_result(cluster.get_height()))?;
        }
        Ok(())
    }

    /// Returns the error of a start, which must change neither the files nor `cluster`.
    fn assert_refused(&self, cluster: &Cluster) -> BlockLogError {
        let (files, mut started) = (self.disk.export_files(), cluster.clone());
        let error = self.run_sequencer(&mut started, &[]).unwrap_err();
        assert!(self.disk.export_files() == files, "{error}");
        assert_eq!(started.headers, cluster.headers, "{error}");
        error
    }

    /// A start on `cluster` must give exactly `blocks`, or be refused.
    fn assert_exact_or_refused(&self, cluster: &Cluster, blocks: &[Block], context: &str) {
        let (files, mut started) = (self.disk.export_files(), cluster.clone());
        match self.run_sequencer(&mut started, &[]) {
            Ok(()) => assert_eq!(started.headers, Cluster::new(blocks).headers, "{context}"),
            Err(_) => {
                assert!(self.disk.export_files() == files, "{context}");
                assert_eq!(started.headers, cluster.headers, "{context}");
            }
        }
    }
}

#[test]
fn incomplete_last_block_is_removed_and_kept_unless_it_is_committed() {
    let blocks = create_chain(&[1, 0, 5]);
    let (bytes, offset) = (encode_blocks(&blocks), encode_blocks(&blocks[..2]).len());
    let fixture = Fixture::new(&[]);
    let copy_path = (fixture.directory.path()).join(format!("blocks.bin.removed-{offset}"));
    for length in offset + 1..bytes.len() {
        fixture.replace_files(&bytes[..length], &[]);
        fixture.assert_refused(&Cluster::new(&blocks));
        let mut cluster = Cluster::new(&blocks[..1]);
        fixture.run_sequencer(&mut cluster, &[]).unwrap();
        assert_eq!(cluster.headers, Cluster::new(&blocks[..2]).headers);
        assert_eq!(fs::read(&copy_path).unwrap(), bytes[offset..length]);
        fs::remove_file(&copy_path).unwrap();
        fixture.run_sequencer(&mut cluster, &blocks).unwrap();
        assert_eq!(fixture.read_file(BLOCK_NAME), bytes);
    }
}

#[test]
fn zeros_after_the_last_block_are_removed() {
    let blocks = create_chain(&[1, 1]);
    for (committed_count, zero_count) in [(0, 44), (0, 512), (1, 43), (1, 44), (1, 5000)] {
        let bytes = encode_blocks(&blocks[..committed_count]);
        let fixture = Fixture::new(&[bytes, vec![0; zero_count]].concat());
        let mut cluster = Cluster::new(&blocks[..committed_count]);
        fixture.run_sequencer(&mut cluster, &blocks).unwrap();
        assert_eq!(fixture.read_file(BLOCK_NAME), encode_blocks(&blocks));
    }
}

#[test]
fn flipped_bit_or_truncation_of_either_file_gives_the_same_chain_or_a_refusal() {
    let blocks = create_chain(&[1, 0, 0, 2]);
    let fixture = Fixture::with_commits(&mut Cluster::new(&[]), &blocks);
    let files = [BLOCK_NAME, CHECKSUM_NAME].map(|it| fixture.read_file(it));
    for (file_index, committed_count) in [(0, 0), (0, 2), (1, 0), (1, 2), (1, 4)] {
        let cluster = Cluster::new(&blocks[..committed_count]);
        for offset in 0..files[file_index].len() {
            let (mut flipped, mut truncated) = (files.clone(), files.clone());
            flipped[file_index][offset] ^= 1 << (offset % 3);
            truncated[file_index].truncate(offset);
            for [block_bytes, checksum_bytes] in [flipped, truncated] {
                fixture.replace_files(&block_bytes, &checksum_bytes);
                let context = format!("file {file_index}, offset {offset}");
                if file_index == 1 {
                    let result = fixture.run_sequencer(&mut cluster.clone(), &[]);
                    assert!(result.is_ok(), "{context}: {result:?}");
                }
                fixture.assert_exact_or_refused(&cluster, &blocks, &context);
            }
        }
    }
}

#[test]
fn flipped_bit_in_a_length_or_transaction_is_refused_without_checksums() {
    let blocks = create_chain(&[1, 0, 0, 2, 1]);
    let (bytes, fixture) = (encode_blocks(&blocks), Fixture::new(&[]));
    let starts = (0..blocks.len()).map(|count| encode_blocks(&blocks[..count]).len());
    // No signature covers a fee recipient, and a last block with more batches looks incomplete.
    let mut unprotected = Vec::from_iter(starts.map(|start| start + 8..start + 40));
    unprotected.last_mut().unwrap().end += 4;
    for offset in (0..bytes.len()).filter(|it| !unprotected.iter().any(|range| range.contains(it)))
    {
        for bit in [0, 2, 7] {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1 << bit;
            fixture.replace_files(&damaged, &[]);
            let error = fixture.assert_refused(&Cluster::new(&[]));
            let is_expected = match error {
                BlockLogError::Damaged(_) => offset < BLOCK_FILE_MAGIC.len(),
                BlockLogError::InvalidTail { .. } | BlockLogError::InvalidSignature { .. } => {
                    offset >= BLOCK_FILE_MAGIC.len()
                }
                _ => false,
            };
            assert!(is_expected, "offset {offset}, bit {bit}: {error}");
        }
    }
}

#[test]
fn power_loss_at_any_operation_keeps_every_committed_block() {
    let blocks = create_chain(&[6, 0, 9]);
    for (operation_count, seed) in (0..20).flat_map(|count| (0..30).map(move |it| (count, it))) {
        let (fixture, mut cluster) = (Fixture::new(BLOCK_FILE_MAGIC), Cluster::new(&[]));
        fixture.disk.fail_after(operation_count);
        fixture.run_sequencer(&mut cluster, &blocks).ok();
        fixture.disk.lose_power(seed);
        let committed = encode_blocks(&blocks[..cluster.get_height() as usize]);
        assert!(fixture.read_file(BLOCK_NAME).starts_with(&committed));
        fixture.run_sequencer(&mut cluster, &blocks).unwrap();
        assert_eq!(cluster.headers, Cluster::new(&blocks).headers);
        fixture.disk.lose_power(seed);
        assert_eq!(fixture.read_file(BLOCK_NAME), encode_blocks(&blocks));
    }
}

#[test]
fn block_whose_sync_failed_is_written_again_before_it_commits() {
    let (blocks, mut cluster) = (create_chain(&[1, 9]), Cluster::new(&[]));
    let fixture = Fixture::with_commits(&mut cluster, &blocks[..1]);
    let mut log = fixture.open_log().unwrap();
    log.end_offset = encode_blocks(&blocks[..1]).len() as u64;
    fixture.disk.fail_next_sync();
    log.append_block(&blocks[1]).unwrap_err();
    fixture.disk.crash_process();
    fixture.run_sequencer(&mut cluster, &[]).unwrap();
    assert_eq!(cluster.get_height(), 2);
    fixture.disk.lose_power(0);
    assert_eq!(fixture.read_file(BLOCK_NAME), encode_blocks(&blocks));
}

#[test]
fn file_without_checksums_gets_them_for_every_block() {
    let blocks = create_chain(&[1, 0, 2]);
    let fixture = Fixture::new(&encode_blocks(&blocks));
    let mut cluster = Cluster::new(&blocks[..2]);
    fixture.run_sequencer(&mut cluster, &[]).unwrap();
    assert_eq!(cluster.headers, Cluster::new(&blocks).headers);
    // The first block's fee recipient.
    fixture.disk.corrupt_bit(BLOCK_NAME, 20 * 8);
    let error = fixture.assert_refused(&Cluster::new(&[]));
    assert!(matches!(error, BlockLogError::ChecksumMismatch(1)));
}

#[test]
fn replay_stops_before_other_rules_and_at_another_result() {
    let mut blocks = create_chain(&[1, 1]);
    blocks.push(create_block(3, &[encode_timestamp(7).to_vec()]));
    let mut original = Cluster::new(&[]);
    original.rules = "1,2@2".parse().unwrap();
    let recorded = Fixture::with_commits(&mut original.clone(), &blocks);
    let unrecorded = Fixture::new(&encode_blocks(&blocks));
    for (fixture, height, is_recorded) in [(&recorded, 2, true), (&unrecorded, 3, false)] {
        let error = fixture.assert_refused(&Cluster::new(&[]));
        assert!(matches!(error, BlockLogError::OtherRules { height: it, .. } if it == height));
        let expected = RulesChange {
            height,
            is_recorded,
        };
        let change = fixture.open_log().unwrap().find_rules_change().unwrap();
        assert_eq!(change, Some(expected));
        fixture.run_sequencer(&mut original.clone(), &[]).unwrap();
    }
    original.headers = vec![Header::from_genesis_root(Hash([4; 32]))];
    for _ in 0..2 {
        let error = recorded.run_sequencer(&mut original, &[]).unwrap_err();
        assert!(matches!(error, BlockLogError::OtherResult { .. }));
        assert_eq!(original.get_height(), 1);
    }
}

/// Returns a log whose uncommitted block 2 was built for rules 2, and its cluster with rules 1.
fn postpone_rules_of_logged_block() -> (Fixture, Cluster, Vec<Block>) {
    let (mut blocks, mut cluster) = (create_chain(&[1, 1, 1]), Cluster::new(&[]));
    blocks[1] = create_block(2, &[encode_timestamp(7).to_vec()]);
    cluster.rules = "1,2@2".parse().unwrap();
    let fixture = Fixture::with_commits(&mut cluster, &blocks[..1]);
    let mut log = fixture.open_log().unwrap();
    log.end_offset = encode_blocks(&blocks[..1]).len() as u64;
    log.append_block(&blocks[1]).unwrap();
    cluster.rules = "1,2@1000".parse().unwrap();
    (fixture, cluster, blocks)
}

#[test]
fn uncommitted_last_block_follows_a_postponed_schedule_only_on_its_own_cluster() {
    let (fixture, mut cluster, blocks) = postpone_rules_of_logged_block();
    let error = fixture.assert_refused(&Cluster::restore(&blocks[..1], true));
    assert!(matches!(error, BlockLogError::OtherRules { height: 2, .. }));
    fixture.run_sequencer(&mut cluster, &blocks).unwrap();
    assert_eq!(cluster.headers, Cluster::new(&blocks).headers);
    assert_eq!(
        fixture.open_log().unwrap().find_rules_change().unwrap(),
        None
    );
    let mut rebuilt = Cluster::new(&[]);
    fixture.run_sequencer(&mut rebuilt, &[]).unwrap();
    assert_eq!(rebuilt.headers, cluster.headers);
}

#[test]
fn replay_on_the_same_cluster_stops_before_other_rules() {
    let (fixture, cluster, blocks) = postpone_rules_of_logged_block();
    fixture.replace_files(&encode_blocks(&blocks), &fixture.read_file(CHECKSUM_NAME));
    let error = fixture.assert_refused(&cluster);
    assert!(matches!(error, BlockLogError::OtherRules { height: 2, .. }));
}

#[test]
#[should_panic(expected = "OtherRules")]
fn file_without_checksums_rebuilds_a_chain_with_a_postponed_schedule() {
    let (_, _, blocks) = postpone_rules_of_logged_block();
    let fixture = Fixture::new(&encode_blocks(&blocks));
    fixture.run_sequencer(&mut Cluster::new(&[]), &[]).unwrap();
}

#[test]
fn restored_cluster_continues_only_a_complete_log_of_its_own_chain() {
    // Both chains have the same empty block at the restored height.
    let (blocks, foreign_blocks) = (create_chain(&[1, 0, 1, 1]), create_chain(&[2, 0, 2]));
    for (has_checksums, has_genesis) in [(true, false), (false, true), (false, false)] {
        let create_fixture = |blocks| match has_checksums {
            true => Fixture::with_commits(&mut Cluster::new(&[]), blocks),
            false => Fixture::new(&encode_blocks(blocks)),
        };
        let mut cluster = Cluster::restore(&blocks[..2], has_genesis);
        create_fixture(&foreign_blocks).assert_refused(&cluster);
        let error = create_fixture(&blocks[..1]).assert_refused(&cluster);
        assert!(matches!(error, BlockLogError::MissingBlock(2)));
        let fixture = create_fixture(&blocks[..3]);
        if !has_checksums && !has_genesis {
            let error = fixture.assert_refused(&cluster);
            assert!(matches!(error, BlockLogError::UnprovenChain(3)));
            continue;
        }
        fixture.run_sequencer(&mut cluster, &blocks).unwrap();
        assert_eq!(cluster.get_header(), Cluster::new(&blocks).get_header());
    }
}

#[test]
fn empty_log_continues_a_snapshot() {
    let blocks = create_chain(&[1, 1, 1]);
    let restored = Cluster::restore(&blocks[..1], false);
    let fixture = Fixture::with_commits(&mut restored.clone(), &blocks);
    assert_eq!(fixture.read_file(BLOCK_NAME), encode_blocks(&blocks[1..]));
    let mut cluster = restored;
    fixture.run_sequencer(&mut cluster, &[]).unwrap();
    assert_eq!(cluster.get_height(), 3);
    fixture.assert_refused(&Cluster::new(&[]));
}

#[test]
fn damaged_foreign_or_locked_log_is_refused_and_unchanged() {
    let mut bytes = encode_blocks(&create_chain(&[1, 1, 1]));
    let (fixture, foreign) = (Fixture::new(&bytes), Cluster::new(&create_chain(&[1, 0])));
    let error = fixture.assert_refused(&foreign);
    assert!(matches!(error, BlockLogError::OtherChain(2)));
    let path = fixture.directory.path().join(BLOCK_NAME);
    let assert_file_refused = |bytes: &[u8], cluster: &Cluster| {
        fs::write(&path, bytes).unwrap();
        let result = BlockLog::open(&path).unwrap().recover(&cluster.get_state());
        assert_eq!(fs::read(&path).unwrap(), bytes);
        result.unwrap_err()
    };
    let error = assert_file_refused(&bytes, &foreign);
    assert!(matches!(error, BlockLogError::OtherChain(2)));
    // The first block now declares more transactions than it has.
    bytes[BLOCK_FILE_MAGIC.len() + 48] += 1;
    let error = assert_file_refused(&bytes, &Cluster::new(&[]));
    assert!(matches!(
        error,
        BlockLogError::InvalidTail {
            height: 1,
            offset: 8,
            ..
        }
    ));
    let _log = BlockLog::open(&path).unwrap();
    assert!(matches!(BlockLog::open(&path), Err(BlockLogError::Locked)));
}

#[test]
fn append_fails_once_a_file_is_deleted_replaced_or_overwritten() {
    let (blocks, cluster) = (create_chain(&[1, 1]), Cluster::new(&[]));
    for (name, is_removed, is_written) in [
        (BLOCK_NAME, true, false),
        (BLOCK_NAME, true, true),
        (BLOCK_NAME, false, true),
        (CHECKSUM_NAME, true, false),
        (CHECKSUM_NAME, false, true),
    ] {
        let directory = TempDir::new().unwrap();
        let mut log = BlockLog::open(&directory.path().join(BLOCK_NAME)).unwrap();
        log.recover(&cluster.get_state()).unwrap();
        log.append_block(&blocks[0]).unwrap();
        if is_removed {
            fs::remove_file(directory.path().join(name)).unwrap();
        }
        if is_written {
            fs::write(directory.path().join(name), BLOCK_FILE_MAGIC).unwrap();
        }
        let result = log.append_block(&blocks[1]);
        assert!(matches!(result, Err(BlockLogError::Replaced(path)) if path.ends_with(name)));
        let bytes = encode_blocks(&blocks);
        let copy =
            fs::read((directory.path()).join(format!("{BLOCK_NAME}.deleted-{}", bytes.len())));
        assert_eq!(
            copy.ok(),
            (name == BLOCK_NAME && is_removed).then_some(bytes)
        );
    }
}

#[test]
fn complete_copy_that_replaces_the_open_file_is_accepted_at_the_next_start() {
    let (blocks, directory) = (create_chain(&[1, 1]), TempDir::new().unwrap());
    let [path, copy_path] = [BLOCK_NAME, "copy"].map(|it| directory.path().join(it));
    let mut log = BlockLog::open(&path).unwrap();
    log.recover(&Cluster::new(&[]).get_state()).unwrap();
    log.append_block(&blocks[0]).unwrap();
    fs::copy(&path, &copy_path).unwrap();
    fs::rename(&copy_path, &path).unwrap();
    log.append_block(&blocks[1]).unwrap_err();
    let mut log = BlockLog::open(&path).unwrap();
    log.recover(&Cluster::new(&blocks[..1]).get_state())
        .unwrap();
    log.append_block(&blocks[1]).unwrap();
    assert_eq!(fs::read(&path).unwrap(), encode_blocks(&blocks));
}

#[test]
fn damage_after_an_earlier_copy_of_the_checksums_is_refused() {
    for payment_counts in [&[1, 9, 0, 1][..], &[1, 9, 0], &[1, 9]] {
        let blocks = create_chain(payment_counts);
        let fixture = Fixture::with_commits(&mut Cluster::new(&[]), &blocks[..1]);
        let (bytes, checksums) = (encode_blocks(&blocks), fixture.read_file(CHECKSUM_NAME));
        let [start, end] = [1, 2].map(|count| encode_blocks(&blocks[..count]).len());
        let assert_refused = |damaged: &[u8]| {
            fixture.replace_files(damaged, &checksums);
            fixture.assert_refused(&Cluster::new(&[]));
        };
        // The lengths of the first batch and transaction, and the last signature.
        for offset in (start + 44..start + 56).chain([end - 20]) {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            assert_refused(&damaged);
        }
        let mut damaged = bytes.clone();
        damaged[512..1024].fill(0);
        assert_refused(&damaged);
    }
}

#[test]
fn append_that_lost_any_one_sector_is_removed_at_any_alignment() {
    // Empty blocks move the last block's prefix across the sector boundary in steps of 4 bytes.
    for empty_count in 0..128 {
        let blocks = create_chain(&[vec![0; empty_count], vec![9]].concat());
        let (committed, bytes) = (&blocks[..empty_count], encode_blocks(&blocks));
        let (start, mut cluster) = (encode_blocks(committed).len(), Cluster::new(&[]));
        let fixture = Fixture::with_commits(&mut cluster, committed);
        let checksums = fixture.read_file(CHECKSUM_NAME);
        for sector in start / 512..bytes.len().div_ceil(512) {
            let (mut torn, mut started) = (bytes.clone(), cluster.clone());
            torn[start.max(sector * 512)..bytes.len().min(sector * 512 + 512)].fill(0);
            fixture.replace_files(&torn, &checksums);
            let result = fixture.run_sequencer(&mut started, &[]);
            assert!(
                result.is_ok(),
                "offset {start}, sector {sector}: {result:?}"
            );
            assert!(fixture.read_file(BLOCK_NAME).starts_with(&bytes[..start]));
        }
    }
}

#[test]
fn refused_rebuild_stores_no_header_hash() {
    let blocks = create_chain(&[1, 1, 1]);
    // The checksum file is created at height 2, so the first header hash is that of height 3.
    let fixture = Fixture::new(&encode_blocks(&blocks[..2]));
    (fixture.run_sequencer(&mut Cluster::new(&blocks[..2]), &blocks)).unwrap();
    let (files, mut foreign) = (fixture.disk.export_files(), Cluster::new(&[]));
    foreign.headers = vec![Header::from_genesis_root(Hash([4; 32]))];
    let error = fixture.run_sequencer(&mut foreign, &[]).unwrap_err();
    assert!(matches!(
        error,
        BlockLogError::OtherResult { height: 3, .. }
    ));
    assert!(fixture.disk.export_files() == files);
    fixture.run_sequencer(&mut Cluster::new(&[]), &[]).unwrap();
}

#[test]
fn damaged_committed_block_without_a_checksum_stops_only_a_rebuild() {
    let blocks = create_chain(&[1, 1, 0, 1]);
    let mut bytes = encode_blocks(&blocks[..3]);
    // The first block's fee recipient.
    bytes[20] ^= 1;
    let (fixture, mut cluster) = (Fixture::new(&bytes), Cluster::new(&blocks[..3]));
    // This start creates the checksums, but stores no header hash.
    fixture.run_sequencer(&mut cluster, &[]).unwrap();
    fixture.run_sequencer(&mut cluster, &blocks).unwrap();
    assert_eq!(cluster.headers, Cluster::new(&blocks).headers);
    let error = fixture.assert_refused(&Cluster::new(&[]));
    assert!(matches!(error, BlockLogError::ChecksumMismatch(1)));
    // Another chain also has the empty block that follows.
    let foreign = Fixture::new(&encode_blocks(&create_chain(&[1, 2, 0, 1])));
    let error = foreign.assert_refused(&Cluster::new(&blocks[..3]));
    assert!(matches!(error, BlockLogError::OtherChain(2)));
}

#[test]
fn zeroed_sector_is_damage_for_another_cluster_at_the_parent() {
    let blocks = create_chain(&[9, 9]);
    for parent_height in [0, 1] {
        let (committed, bytes) = (
            &blocks[..parent_height],
            encode_blocks(&blocks[..=parent_height]),
        );
        let fixture = Fixture::with_commits(&mut Cluster::new(&[]), committed);
        let (start, checksums) = (
            encode_blocks(committed).len(),
            fixture.read_file(CHECKSUM_NAME),
        );
        for sector in start / 512 + 1..bytes.len().div_ceil(512) {
            let mut damaged = bytes.clone();
            damaged[sector * 512..bytes.len().min(sector * 512 + 512)].fill(0);
            for checksums in [&checksums[..], &[]] {
                fixture.replace_files(&damaged, checksums);
                fixture.assert_refused(&Cluster::restore(committed, true));
            }
        }
    }
}

#[test]
fn flipped_bit_in_a_fee_recipient_is_refused_without_checksums() {
    let blocks = create_chain(&[1, 0, 2]);
    let (bytes, fixture) = (encode_blocks(&blocks), Fixture::new(&[]));
    let starts = (0..blocks.len()).map(|count| encode_blocks(&blocks[..count]).len());
    for offset in starts.flat_map(|start| start + 8..start + 40) {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << (offset % 8);
        fixture.replace_files(&damaged, &[]);
        fixture.assert_refused(&Cluster::new(&[]));
    }
    let mut changed = bytes;
    changed[16..48].copy_from_slice(SigningKey::from_seed([7; 32]).address());
    fixture.replace_files(&changed, &[]);
    fixture.run_sequencer(&mut Cluster::new(&[]), &[]).unwrap();
}

/// Each damaged file equals one that another run of the sequencer writes.
#[test]
#[should_panic(expected = "accepted [true, true]")]
fn lost_last_block_or_damaged_timestamp_is_refused_without_checksums() {
    let blocks =
        [1, 2].map(|height| create_block(height, &[encode_timestamp(height << 10).to_vec()]));
    let mut other_time = encode_blocks(&blocks);
    *other_time.iter_mut().nth_back(7).unwrap() ^= 1;
    let is_accepted = [encode_blocks(&blocks[..1]), other_time].map(|bytes| {
        let mut cluster = Cluster::new(&[]);
        cluster.rules = "2".parse().unwrap();
        Fixture::new(&bytes)
            .run_sequencer(&mut cluster, &[])
            .is_ok()
    });
    assert!(!is_accepted.contains(&true), "accepted {is_accepted:?}");
}

#[test]
fn damage_to_an_old_committed_block_stops_only_a_rebuild() {
    let blocks = create_chain(&[1, 0, 9, 0, 1]);
    let fixture = Fixture::with_commits(&mut Cluster::new(&[]), &blocks[..4]);
    let (bytes, checksums) = (
        encode_blocks(&blocks[..4]),
        fixture.read_file(CHECKSUM_NAME),
    );
    // Without its first height, a file could also be one that begins after a restore.
    let offsets = BLOCK_FILE_MAGIC.len() + 8..encode_blocks(&blocks[..3]).len();
    let flips = offsets.map(|offset| {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << (offset % 8);
        (offset, damaged)
    });
    let mut zeroed = bytes.clone();
    zeroed[128..640].fill(0);
    for (offset, damaged) in flips.chain([(128, zeroed)]) {
        for checksums in [&checksums[..], &[]] {
            fixture.replace_files(&damaged, checksums);
            let mut cluster = Cluster::new(&blocks[..4]);
            for new_blocks in [&[], &blocks[..], &[]] {
                let result = fixture.run_sequencer(&mut cluster, new_blocks);
                assert!(result.is_ok(), "offset {offset}: {result:?}");
            }
            assert_eq!(cluster.headers, Cluster::new(&blocks).headers);
            fixture.assert_refused(&Cluster::new(&[]));
        }
    }
}

#[test]
fn failed_copy_leaves_nothing_and_no_copy_changes_an_earlier_one() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(BLOCK_NAME);
    let unreadable = File::open(directory.path()).unwrap();
    store_copy((&b"part"[..]).chain(unreadable), &path, "removed-8").unwrap_err();
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    let contents = [b"first", b"other"];
    let paths = contents.map(|it| store_copy(&it[..], &path, "removed-8").unwrap());
    assert_eq!(paths.map(|it| fs::read(it).unwrap()), contents);
}

#[test]
fn append_fails_once_an_earlier_copy_has_overwritten_the_checksums() {
    let (blocks, directory) = (create_chain(&[1, 1, 1]), TempDir::new().unwrap());
    let [path, checksum_path] = [BLOCK_NAME, CHECKSUM_NAME].map(|it| directory.path().join(it));
    let mut log = BlockLog::open(&path).unwrap();
    log.recover(&Cluster::new(&[]).get_state()).unwrap();
    log.append_block(&blocks[0]).unwrap();
    let copy = fs::read(&checksum_path).unwrap();
    log.append_block(&blocks[1]).unwrap();
    fs::write(&checksum_path, copy).unwrap();
    let result = log.append_block(&blocks[2]);
    assert!(matches!(result, Err(BlockLogError::Replaced(path)) if path == checksum_path));
}
