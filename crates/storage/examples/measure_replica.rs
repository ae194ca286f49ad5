//! Measures one partition's bootstrap, blocks, merges, recovery and transfer on a real disk.
//!
//! Usage: `measure_replica SCRATCH_DIRECTORY RECORD_COUNT BLOCK_COUNT [MEMORY_BYTES]`

use std::{
    error::Error,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use kiroa_storage::*;
use kiroa_types::*;
use rand::Rng;
use rayon::prelude::*;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// A quarter of a block with 80,000 distinct keys.
const UPDATES_PER_BLOCK: usize = 20_000;
const APPEND_INTERVAL: Duration = Duration::from_millis(10);

struct Counters(u64);

fn create_key(index: u64) -> Key {
    Hash::digest(&index.to_le_bytes())
}

impl GenesisSource for Counters {
    fn estimate_record_count(&self) -> u64 {
        self.0
    }

    fn emit_records(&self, _: Partitioning, _: u16, sink: &RecordSink<'_>) {
        (0..self.0.div_ceil(1 << 16))
            .into_par_iter()
            .for_each(|batch| {
                let indexes = batch << 16..self.0.min((batch + 1) << 16);
                let records =
                    indexes.map(|index| (create_key(index), Value::from_counter(1 << 30)));
                sink(&records.collect::<Vec<_>>());
            });
    }
}

fn measure_call<T>(name: &str, call: impl FnOnce() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    let result = call();
    let elapsed = start.elapsed();
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    println!(
        "{name}: {elapsed:.2?}, peak memory so far {}",
        peak.unwrap_or("").trim()
    );
    result
}

fn open_directory(path: &Path, genesis: Option<&dyn GenesisSource>) -> Result<Opened> {
    let memory_bytes = std::env::args().nth(4);
    let options = Options {
        memory_bytes: memory_bytes.map_or(Ok(u64::MAX), |text| text.parse())?,
        ..Options::default()
    };
    let identity = Identity {
        cluster_id: Hash::ZERO,
        partition: 0,
        replica: 0,
        partition_count: 1,
        base: Header::from_genesis_root(Hash::ZERO),
    };
    let disk = Arc::new(FileDisk::open(path)?);
    if genesis.is_some() {
        write_bootstrap_marker(disk.clone(), &identity)?;
    }
    Ok(open(
        disk,
        &kiroa_storage::ReplicaConfig::new(identity, 3, Default::default()),
        &options,
        genesis,
    )?)
}

fn open_replica(path: &Path, genesis: Option<&dyn GenesisSource>) -> Result<Box<Recovered>> {
    match open_directory(path, genesis)? {
        Opened::Recovered(recovered) => Ok(recovered),
        Opened::Empty(_) => Err("the directory has no state".into()),
    }
}

/// Commits one block of random credits, and returns the times of its synced append and of all of it.
fn commit_block(
    Recovered { storage, store, .. }: &Recovered,
    record_count: u64,
) -> Result<[Duration; 2]> {
    let (mut updates, mut random) = (UpdateListBuilder::default(), rand::rng());
    for _ in 0..UPDATES_PER_BLOCK {
        updates.push_credit(&create_key(random.random_range(0..record_count)), 1000);
    }
    let block_start = Instant::now();
    let mut header = storage.get_committed().header;
    let base_version = header.version;
    header.version = base_version.derive_child(&header.block_hash);
    let write_set = store.resolve(base_version, &[updates.finish()])?;
    let record = BlockRecord {
        builds: vec![kiroa_types::BuildId(7)],
        version: header.version,
        base_version,
        block_hash: header.block_hash,
        epoch: 1,
        write_set: write_set.encode(),
        write_set_digest: write_set.digest(),
        receipts: vec![0; UPDATES_PER_BLOCK].into(),
    };
    let start = Instant::now();
    storage.append(&[LogEntry::Block(record)], true)?;
    let append_time = start.elapsed();
    store.stage(base_version, header.version, write_set)?;
    let subtree_root = store.compute_root(header.version)?;
    let block_time = block_start.elapsed();
    let entries = [
        LogEntry::BucketHashes(header.version, store.encode_bucket_hashes(header.version)?),
        LogEntry::Commit(CommittedHeader {
            header,
            subtree_root,
        }),
    ];
    storage.append(&entries, false)?;
    if storage.get_pinned_height().is_none() {
        store.prune(header.version)?;
    }
    std::thread::sleep(APPEND_INTERVAL.saturating_sub(start.elapsed()));
    Ok([append_time, block_time])
}

/// Commits blocks until `is_done` accepts their count, and prints their times.
fn run_load(replica: &Recovered, record_count: u64, is_done: impl Fn(usize) -> bool) -> Result<()> {
    let mut times = Vec::new();
    while times.is_empty() || !is_done(times.len()) {
        times.push(commit_block(replica, record_count)?);
    }
    for (index, name) in ["appends", "blocks"].into_iter().enumerate() {
        times.sort_by_key(|pair| pair[index]);
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100][index]);
        println!(
            "  {} {name}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}",
            times.len()
        );
    }
    Ok(())
}

fn measure_under_load(
    name: &str,
    replica: &Recovered,
    record_count: u64,
    call: impl FnOnce() -> Result<()> + Send,
) -> Result<()> {
    std::thread::scope(|scope| {
        let worker = scope.spawn(|| measure_call(name, call));
        run_load(replica, record_count, |_| worker.is_finished())?;
        worker.join().expect("the measured call does not panic")
    })
}

fn main() -> Result<()> {
    let [_, directory, record_count, block_count, ..] = &Vec::from_iter(std::env::args())[..]
    else {
        return Err("expected SCRATCH_DIRECTORY RECORD_COUNT BLOCK_COUNT [MEMORY_BYTES]".into());
    };
    let (record_count, block_count) = (record_count.parse()?, block_count.parse::<u64>()?);
    let directory = tempfile::tempdir_in(directory)?;
    let path = directory.path().join("source");
    let replica = measure_call("bootstrap", || {
        open_replica(&path, Some(&Counters(record_count)))
    })?;
    drop(replica);
    let replica = measure_call("recovery without log", || open_replica(&path, None))?;
    let Recovered { storage, store, .. } = &*replica;
    let last_height = storage.get_committed().get_height() + block_count;
    measure_under_load("blocks with their merges", &replica, record_count, || {
        while storage.get_committed().get_height() < last_height {
            match storage.is_merge_urgent(store) {
                true => _ = storage.step_merge(store)?,
                false => std::thread::sleep(APPEND_INTERVAL),
            }
        }
        Ok(())
    })?;
    println!(
        "  log {} MB, merged {} MB, segments {} MB, {:?}",
        storage.count_log_bytes() / 1_000_000,
        storage.count_merged_bytes() / 1_000_000,
        storage.count_segment_bytes() / 1_000_000,
        store.get_memory_usage(),
    );
    drop(replica);
    let replica = measure_call("recovery with log", || open_replica(&path, None))?;
    let Recovered { storage, store, .. } = &*replica;
    measure_under_load("checkpoint", &replica, record_count, || {
        while storage.step_checkpoint(store)? != CheckpointProgress::Completed {}
        Ok(())
    })?;
    measure_under_load("transfer", &replica, record_count, || {
        let Opened::Empty(mut receiver) = open_directory(&directory.path().join("target"), None)?
        else {
            return Err("the target directory has a state".into());
        };
        while let Some(request) = receiver.next_request() {
            receiver.accept(storage.serve(store, &request)?)?;
        }
        Ok(receiver.finish().map(drop)?)
    })
}
