//! A seeded chain with its expected states, and a replica that follows it.

use std::{collections::BTreeMap, sync::Arc, sync::LazyLock};

use bytes::Bytes;
use kiroa_storage::*;
use kiroa_trie::{Layout, Store, StoreBuilder, decode_records};
use kiroa_types::{
    GenesisSource, Hash, Header, Key, MembershipRecord, Partitioning, RecordSink, StateVersion,
    UpdateListBuilder, Value, VoterSet,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) type State = BTreeMap<Key, Value>;
pub(crate) type Result<T> = std::result::Result<T, StorageError>;

pub(crate) struct Genesis(State);

impl GenesisSource for Genesis {
    fn estimate_record_count(&self) -> u64 {
        self.0.len() as u64
    }

    fn emit_records(&self, _: Partitioning, _: u16, sink: &RecordSink<'_>) {
        sink(&self.0.clone().into_iter().collect::<Vec<_>>());
    }
}

/// Partition 1 of 2. All vectors are indexed by height; `blocks[0]` is a placeholder.
pub(crate) struct Chain {
    pub(crate) identity: Identity,
    pub(crate) genesis: Genesis,
    pub(crate) states: Vec<State>,
    pub(crate) blocks: Vec<BlockRecord>,
    pub(crate) headers: Vec<CommittedHeader>,
    /// For each height, another block with the same base.
    pub(crate) rivals: Vec<BlockRecord>,
}

pub(crate) static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::generate(300));

fn create_key(index: u32) -> Key {
    let mut key = Hash::digest(&index.to_le_bytes());
    key.0[0] |= 0x80;
    key
}

fn execute_block(
    store: &Store,
    base_version: StateVersion,
    state: &mut State,
    random: &mut ChaCha8Rng,
) -> BlockRecord {
    let changes: State = (0..random.random_range(0..40))
        .map(|_| {
            let value = match random.random_range(0..4) {
                0 => Value::ABSENT,
                1 => Value::new(&[random.random(); 40]).unwrap(),
                _ => Value::from_counter(random.random()),
            };
            (create_key(random.random_range(0..90)), value)
        })
        .collect();
    let mut updates = UpdateListBuilder::default();
    changes
        .iter()
        .for_each(|(key, value)| updates.push_set(key, value));
    state.extend(changes);
    state.retain(|_, value| !value.is_absent());
    let write_set = store.resolve(base_version, &[updates.finish()]).unwrap();
    let block_hash = Hash(random.random());
    let record = BlockRecord {
        builds: vec![kiroa_types::BuildId(7)],
        version: base_version.derive_child(&block_hash),
        base_version,
        block_hash,
        epoch: 1,
        write_set: write_set.encode(),
        write_set_digest: write_set.digest(),
        receipts: Bytes::from(vec![0; random.random_range(0..6000)]),
    };
    store
        .stage(base_version, record.version, write_set)
        .unwrap();
    record
}

impl Chain {
    fn generate(block_count: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let records = (1..60).map(|index| (create_key(index), Value::from_counter(index.into())));
        let mut state: State = records.collect();
        let base = Header::from_genesis_root(Hash::digest(b"genesis"));
        let builder = StoreBuilder::new(Layout::new(Partitioning::new(2).unwrap(), 1, 1).unwrap());
        builder.load_genesis(&Genesis(state.clone())).unwrap();
        let store = builder.finish(base.version).unwrap();
        let placeholder = execute_block(&store, base.version, &mut state.clone(), &mut random);
        let mut chain = Self {
            identity: Identity {
                cluster_id: Hash::digest(b"cluster"),
                partition: 1,
                replica: 0,
                partition_count: 2,
                base,
            },
            genesis: Genesis(state.clone()),
            states: vec![state.clone()],
            blocks: vec![placeholder.clone()],
            rivals: vec![placeholder],
            headers: vec![CommittedHeader {
                header: base,
                subtree_root: store.compute_root(base.version).unwrap(),
            }],
        };
        let mut version = base.version;
        for _ in 0..block_count {
            chain.rivals.push(execute_block(
                &store,
                version,
                &mut state.clone(),
                &mut random,
            ));
            let record = execute_block(&store, version, &mut state, &mut random);
            version = record.version;
            chain.headers.push(CommittedHeader {
                header: Header {
                    version,
                    block_hash: record.block_hash,
                    state_root: Hash(random.random()),
                    receipts_root: Hash::digest(&record.receipts),
                },
                subtree_root: store.compute_root(version).unwrap(),
            });
            store.prune(version).unwrap();
            chain.blocks.push(record);
            chain.states.push(state.clone());
        }
        chain
    }
}

pub(crate) fn create_block_entry(height: u64) -> LogEntry {
    LogEntry::Block(CHAIN.blocks[height as usize].clone())
}

pub(crate) fn create_commit_entry(height: u64) -> LogEntry {
    LogEntry::Commit(CHAIN.headers[height as usize])
}

pub(crate) fn create_record(epoch: u64) -> MembershipRecord {
    MembershipRecord::new(epoch, 0, VoterSet::new(0..3))
}

pub(crate) fn create_record_entry(epoch: u64) -> LogEntry {
    LogEntry::Record(create_record(epoch))
}

pub(crate) fn get_log_epoch(recovered: &Recovered) -> u64 {
    recovered.record.as_ref().unwrap().epoch
}

pub(crate) fn share_disk(disk: &MemoryDisk) -> Arc<dyn Disk> {
    Arc::new(disk.clone())
}

pub(crate) fn create_marked_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    write_bootstrap_marker(share_disk(&disk), &CHAIN.identity).unwrap();
    disk
}

/// The options and the partition with which a replica is opened.
#[derive(Clone, Copy)]
pub(crate) struct Setup {
    pub(crate) options: Options,
    pub(crate) replica_count: u16,
}

pub(crate) fn create_setup(replica_count: u16) -> Setup {
    let options = Options::for_tests();
    Setup {
        options,
        replica_count,
    }
}

/// Returns a setup whose memory limit holds the indexes, but the records of no stripe.
pub(crate) fn create_paged_setup(replica_count: u16) -> Setup {
    let mut setup = create_setup(replica_count);
    setup.options.memory_bytes = 1800;
    setup
}

pub(crate) fn open_disk(disk: &MemoryDisk) -> Result<Opened> {
    open(
        share_disk(disk),
        &ReplicaConfig::new(CHAIN.identity, 3, Default::default()),
        &Options::for_tests(),
        Some(&CHAIN.genesis),
    )
}

pub(crate) fn open_receiver(disk: &MemoryDisk) -> Result<TransferReceiver> {
    match open_disk(disk)? {
        Opened::Empty(receiver) => Ok(*receiver),
        Opened::Recovered(recovered) => panic!("expected an empty directory, found {recovered:?}"),
    }
}

fn export_state(store: &Store, version: StateVersion) -> State {
    let mut state = State::new();
    for index in 0..store.layout().segment_count() {
        for record in decode_records(&store.export_segment(version, index).unwrap()) {
            let (key, value) = record.unwrap();
            state.insert(*key, Value::new(value).unwrap());
        }
    }
    state
}

/// A recovered replica whose contents were checked against [`CHAIN`].
#[derive(Debug)]
pub(crate) struct Replica(pub(crate) Recovered);

impl Replica {
    pub(crate) fn open(disk: &MemoryDisk) -> Result<Self> {
        Self::open_with(share_disk(disk), &Options::for_tests())
    }

    pub(crate) fn open_with(disk: Arc<dyn Disk>, options: &Options) -> Result<Self> {
        let setup = Setup {
            options: *options,
            replica_count: 3,
        };
        Self::open_as(disk, &setup)
    }

    pub(crate) fn open_as(disk: Arc<dyn Disk>, setup: &Setup) -> Result<Self> {
        let config = ReplicaConfig::new(CHAIN.identity, setup.replica_count, Default::default());
        match open(disk, &config, &setup.options, Some(&CHAIN.genesis))? {
            Opened::Recovered(recovered) => Self::verify(*recovered),
            Opened::Empty(_) => panic!("expected a state, found an empty directory"),
        }
    }

    pub(crate) fn verify(recovered: Recovered) -> Result<Self> {
        let height = recovered.committed.get_height() as usize;
        let state = export_state(&recovered.store, recovered.committed.header.version);
        assert_eq!(state, CHAIN.states[height]);
        let headers = &CHAIN.headers[..=height];
        assert_eq!(recovered.storage.read_headers(0..u64::MAX)?, headers);
        let recent = headers[headers.len().saturating_sub(64)..].iter();
        assert!(
            recent
                .map(|entry| &entry.header)
                .eq(&recovered.recent_headers)
        );
        for (block, height) in recovered.uncommitted.iter().zip(height + 1..) {
            if block.record != CHAIN.rivals[height] {
                assert_eq!(block.record, CHAIN.blocks[height]);
                assert_eq!(block.subtree_root, CHAIN.headers[height].subtree_root);
            }
        }
        Ok(Self(recovered))
    }

    pub(crate) fn get_height(&self) -> u64 {
        self.0.storage.get_committed().get_height()
    }

    fn stage_block(&self, height: u64) -> StateVersion {
        let (store, record) = (&self.0.store, &CHAIN.blocks[height as usize]);
        if !store.contains_version(record.version) {
            let write_set = store.decode_write_set(record.base_version, &record.write_set);
            store
                .stage(record.base_version, record.version, write_set.unwrap())
                .unwrap();
        }
        record.version
    }

    /// Makes `height` the store's oldest version.
    pub(crate) fn advance_store(&self, height: u64) {
        self.0.store.prune(self.stage_block(height)).unwrap();
    }

    /// Commits the block at `height`. A paged store logs its own encoding and its bucket hashes.
    pub(crate) fn log_block(&self, height: u64) -> Result<()> {
        let Recovered { storage, store, .. } = &self.0;
        let mut record = CHAIN.blocks[height as usize].clone();
        if !store.is_resident() {
            let write_set = store.decode_write_set(record.base_version, &record.write_set)?;
            record.write_set = write_set.encode();
        }
        storage.append(
            &[LogEntry::TruncateAbove(height - 1), LogEntry::Block(record)],
            true,
        )?;
        let entries = self.create_commit_entries(height);
        storage.append(&entries, false)?;
        self.advance_store(height);
        Ok(())
    }

    /// Returns the entries that commit the logged block at `height`.
    pub(crate) fn create_commit_entries(&self, height: u64) -> Vec<LogEntry> {
        let mut entries = vec![create_commit_entry(height)];
        if !self.0.store.is_resident() {
            let version = self.stage_block(height);
            let hashes = self.0.store.encode_bucket_hashes(version).unwrap();
            entries.insert(0, LogEntry::BucketHashes(version, hashes));
        }
        entries
    }

    /// Runs a checkpoint step if one is due, and a merge if the store needs one.
    pub(crate) fn run_due_steps(&self) -> Result<()> {
        let Recovered { storage, store, .. } = &self.0;
        if storage.is_checkpoint_due() {
            storage.step_checkpoint(store)?;
        }
        if store.select_merge().is_some() {
            storage.step_merge(store)?;
        }
        Ok(())
    }

    /// Commits the blocks up to `last_height`, with the due steps after each.
    pub(crate) fn commit_through(&self, last_height: u64) -> Result<()> {
        for height in self.get_height() + 1..=last_height {
            self.log_block(height)?;
            self.run_due_steps()?;
        }
        Ok(())
    }

    pub(crate) fn complete_checkpoint(&self) {
        while self.0.storage.step_checkpoint(&self.0.store).unwrap()
            != CheckpointProgress::Completed
        {}
    }
}

/// Returns a new disk and its replica, with `height` blocks committed and synced.
pub(crate) fn create_replica(height: u64) -> (MemoryDisk, Replica) {
    let disk = create_marked_disk();
    let replica = Replica::open(&disk).unwrap();
    replica.commit_through(height).unwrap();
    replica.0.storage.append(&[], true).unwrap();
    (disk, replica)
}

pub(crate) fn find_last_segment(files: &BTreeMap<String, Vec<u8>>) -> String {
    files
        .keys()
        .rfind(|name| name.starts_with("log-"))
        .unwrap()
        .clone()
}

/// The first segment file of a genesis or a transfer.
pub(crate) const FIRST_SEGMENT_NAME: &str = "segment-0000000000000000";

pub(crate) fn list_segment_files(disk: &MemoryDisk) -> Vec<String> {
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.starts_with("segment-"));
    names
}
