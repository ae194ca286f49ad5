//! Reads, changes and durably commits uniform keys in Kiroa's storage or in `nomt`, with direct
//! I/O and the same memory. Blocks run back to back, and Kiroa's merges beside them.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use clap::{Parser, ValueEnum};
use cpu_time::ProcessTime;
use kiroa_storage::{
    BlockRecord, CommittedHeader, FileDisk, Identity, LogEntry, Opened, Recovered, ReplicaConfig,
};
use kiroa_types::{
    GenesisSource, Hash, Header, Key, Partitioning, RecordSink, SubtreeRoot, UpdateListBuilder,
    Value,
};
use nomt::{KeyReadWrite, Nomt, SessionParams, hasher::Blake3Hasher};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The number of keys that one shard asks for.
const KEYS_PER_READ: usize = 1_000;
/// `nomt` reads synchronously, so it needs threads to keep the disk busy.
const NOMT_READER_COUNT: usize = 64;
const NOMT_LOAD_CACHE_MIB: usize = 4096;
const NOMT_LOAD_COMMIT_COUNT: u64 = 8;

#[derive(Clone, Copy, ValueEnum)]
enum Engine {
    Kiroa,
    Nomt,
}

#[derive(Parser)]
struct Arguments {
    engine: Engine,
    /// The database. If it does not exist, the program only creates it, which may use more cores.
    #[arg(long)]
    database: PathBuf,
    /// Number of keys.
    #[arg(long, default_value_t = 50_000_000)]
    keys: u64,
    /// Kiroa's memory limit, and the sum of `nomt`'s two caches, in bytes a key.
    #[arg(long, default_value_t = 8)]
    bytes_per_key: u64,
    /// Each row is the changes of a block and the number of blocks.
    #[arg(long, value_delimiter = ',', default_value = "2000x20,15000x20")]
    rows: Vec<String>,
}

struct Counters(u64);

fn derive_key(index: u64) -> Key {
    let mut key = Hash(SmallRng::seed_from_u64(index).random());
    key.0[0] = index as u8;
    key
}

impl Counters {
    fn list_records(&self, first_byte: u64) -> Vec<(Key, Value)> {
        let keys = (first_byte..self.0).step_by(256).map(derive_key);
        keys.map(|key| (key, Value::from_counter(1 << 30)))
            .collect()
    }
}

impl GenesisSource for Counters {
    fn estimate_record_count(&self) -> u64 {
        self.0
    }

    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>) {
        let byte_count = 256 / u64::from(partitioning.partition_count());
        let first_byte = u64::from(partition) * byte_count;
        for byte in first_byte..first_byte + byte_count {
            self.list_records(byte).par_chunks(1 << 14).for_each(sink);
        }
    }
}

fn increment_counter(value: &[u8]) -> Value {
    Value::new(value)
        .expect("the value is valid")
        .apply_credit(1)
}

fn read_process_field(file: &str, field: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).expect("procfs is mounted");
    let value = text.lines().find_map(|line| {
        line.strip_prefix(field)?
            .split_whitespace()
            .next()?
            .parse()
            .ok()
    });
    value.unwrap_or(f64::NAN)
}

/// Runs the rows. `commit_block` increments sorted, distinct keys, and returns the root.
fn run_rows(
    arguments: &Arguments,
    mut commit_block: impl FnMut(&[Key]) -> Result<Hash>,
) -> Result<()> {
    let mut rng = SmallRng::seed_from_u64(1);
    for row in &arguments.rows {
        let Some((Ok(change_count), Ok(block_count @ 1..))) = (row.split_once('x'))
            .map(|(left, right)| (left.parse::<usize>(), right.parse::<usize>()))
        else {
            bail!("row {row} is not CHANGESxBLOCKS");
        };
        let (mut times, mut root) = (Vec::new(), Hash::ZERO);
        let (cpu_start, written_start) =
            (ProcessTime::now(), read_process_field("io", "write_bytes:"));
        for _ in 0..block_count {
            // About 3% of the keys are new.
            let indexes = (0..change_count)
                .map(|_| rng.random_range(0..arguments.keys + arguments.keys / 32));
            let mut keys: Vec<_> = indexes.map(derive_key).collect();
            keys.sort_unstable();
            keys.dedup();
            let start = Instant::now();
            root = commit_block(&keys)?;
            times.push(start.elapsed());
        }
        times.sort();
        let [p50, p99] = [50, 99].map(|percent| times[(times.len() * percent).div_ceil(100) - 1]);
        let total_count = (change_count * block_count) as f64;
        println!(
            "{row}: p50 {p50:.1?}, p99 {p99:.1?}; a change {:.1} us CPU, {:.0} B written; RSS {:.1} B a key; root {:08x}",
            cpu_start.elapsed().as_secs_f64() * 1e6 / total_count,
            (read_process_field("io", "write_bytes:") - written_start) / total_count,
            read_process_field("status", "VmRSS:") * 1024.0 / arguments.keys as f64,
            root.get_prefix() >> 32,
        );
    }
    Ok(())
}

fn open_replica(
    arguments: &Arguments,
    path: &Path,
    genesis: Option<&dyn GenesisSource>,
) -> Result<Box<Recovered>> {
    let identity = Identity {
        cluster_id: Hash::ZERO,
        partition: 0,
        replica: 0,
        partition_count: 1,
        base: Header::from_genesis_root(Hash::ZERO),
    };
    let disk = Arc::new(FileDisk::open(path)?);
    if genesis.is_some() {
        kiroa_storage::write_bootstrap_marker(disk.clone(), &identity)?;
    }
    let options = kiroa_storage::Options {
        memory_bytes: arguments.bytes_per_key * arguments.keys,
        ..Default::default()
    };
    let config = ReplicaConfig::new(identity, 3, Default::default());
    match kiroa_storage::open(disk, &config, &options, genesis)? {
        Opened::Recovered(recovered) => Ok(recovered),
        Opened::Empty(_) => bail!("the directory has no state"),
    }
}

fn commit_to_replica(Recovered { storage, store, .. }: &Recovered, keys: &[Key]) -> Result<Hash> {
    let mut header = storage.get_committed().header;
    let base_version = header.version;
    header.version = base_version.derive_child(&header.block_hash);
    let read_keys = |keys: &[Key]| {
        let mut updates = UpdateListBuilder::default();
        for (key, value) in keys.iter().zip(store.read(base_version, keys)?.iter()) {
            updates.push_set(key, &increment_counter(value));
        }
        Ok(updates.finish())
    };
    let updates = keys
        .par_chunks(KEYS_PER_READ)
        .map(read_keys)
        .collect::<Result<Vec<_>>>()?;
    let write_set = store.resolve(base_version, &updates)?;
    let record = BlockRecord {
        builds: Vec::new(),
        version: header.version,
        base_version,
        block_hash: header.block_hash,
        epoch: 1,
        write_set: write_set.encode(),
        write_set_digest: write_set.digest(),
        receipts: Default::default(),
    };
    store.stage(base_version, header.version, write_set)?;
    let subtree_root = store.compute_root(header.version)?;
    let entries = [
        LogEntry::Block(record),
        LogEntry::BucketHashes(header.version, store.encode_bucket_hashes(header.version)?),
        LogEntry::Commit(CommittedHeader {
            header,
            subtree_root,
        }),
    ];
    storage.append(&entries, true)?;
    store.prune(base_version)?;
    match subtree_root {
        SubtreeRoot::Internal(hash) => Ok(hash),
        _ => bail!("the state has fewer than two keys"),
    }
}

fn measure_kiroa(arguments: &Arguments, path: &Path) -> Result<()> {
    if !path.exists() {
        return open_replica(arguments, path, Some(&Counters(arguments.keys))).map(drop);
    }
    let (replica, is_done) = (open_replica(arguments, path, None)?, AtomicBool::new(false));
    std::thread::scope(|scope| {
        let merger = scope.spawn(|| {
            while !is_done.load(Relaxed) {
                match replica.storage.is_merge_urgent(&replica.store) {
                    true => drop(replica.storage.step_merge(&replica.store)?),
                    false => std::thread::sleep(Duration::from_millis(5)),
                }
            }
            anyhow::Ok(())
        });
        let result = run_rows(arguments, |keys| commit_to_replica(&replica, keys));
        is_done.store(true, Relaxed);
        result.and(merger.join().expect("a merge does not panic"))
    })?;
    drop(replica);
    let start = Instant::now();
    let _replica = open_replica(arguments, path, None)?;
    println!("restart {:.2?}", start.elapsed());
    Ok(())
}

fn measure_nomt(arguments: &Arguments, path: &Path) -> Result<()> {
    let open_database = |cache_mib, is_loaded| {
        let mut options = nomt::Options::new();
        options.path(path);
        options.commit_concurrency(rayon::current_num_threads());
        options.page_cache_size(cache_mib);
        options.leaf_cache_size(cache_mib);
        options.hashtable_buckets((arguments.keys / 80).max(600_000) as u32);
        options.warm_up(is_loaded);
        // As with Kiroa's index, the top of the tree is in memory from the start.
        options.page_cache_upper_levels(3);
        options.prepopulate_page_cache(is_loaded);
        Nomt::<Blake3Hasher>::open(options)
    };
    let cache_mib = ((arguments.bytes_per_key * arguments.keys) >> 21).max(1) as usize;
    let is_loaded = path.exists();
    let database = open_database(
        if is_loaded {
            cache_mib
        } else {
            NOMT_LOAD_CACHE_MIB
        },
        is_loaded,
    )?;
    let convert_write =
        |key: &Key, value: Value| (key.0, KeyReadWrite::Write(Some(value.as_bytes().to_vec())));
    if !is_loaded {
        // `nomt` divides its threads by key range, so each commit spans the whole range.
        for remainder in 0..NOMT_LOAD_COMMIT_COUNT {
            let first_bytes = (remainder..256).step_by(NOMT_LOAD_COMMIT_COUNT as usize);
            let list_records = |byte| Counters(arguments.keys).list_records(byte);
            let mut records = Vec::from_iter(first_bytes.flat_map(list_records));
            records.par_sort_unstable_by_key(|(key, _)| *key);
            let writes = records
                .iter()
                .map(|(key, value)| convert_write(key, *value));
            let session = database.begin_session(SessionParams::default());
            session.finish(writes.collect())?.commit(&database)?;
        }
        return Ok(());
    }
    let readers = rayon::ThreadPoolBuilder::new()
        .num_threads(NOMT_READER_COUNT)
        .build()?;
    run_rows(arguments, |keys| {
        let session = database.begin_session(SessionParams::default());
        let read_key = |key: &Key| {
            session.warm_up(key.0);
            let value = session.read(key.0)?.unwrap_or_default();
            Ok(convert_write(key, increment_counter(&value)))
        };
        let writes = readers.install(|| keys.par_iter().map(read_key).collect::<Result<_>>())?;
        session.finish(writes)?.commit(&database)?;
        Ok(Hash(database.root().into_inner()))
    })
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match arguments.engine {
        Engine::Kiroa => measure_kiroa(&arguments, &arguments.database),
        Engine::Nomt => measure_nomt(&arguments, &arguments.database),
    }
}
