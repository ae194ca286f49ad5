//! The state, its root and its durability, in `nomt`.

use std::path::Path;

use anyhow::Result;
use kiroa_ledger::Genesis;
use kiroa_types::{GenesisSource, Key, Partitioning, Value};
use nomt::{KeyReadWrite, Nomt, Options, SessionParams, hasher::Blake3Hasher};
use parking_lot::Mutex;
use rayon::prelude::*;

/// The number of genesis records in one commit.
const LOAD_RECORD_COUNT: u64 = 4_000_000;

pub type Database = Nomt<Blake3Hasher>;

/// Settings of `nomt`.
#[derive(clap::Args)]
#[command(next_help_heading = "Database")]
pub struct DatabaseArguments {
    /// Number of Merkle and B-tree workers [default: the number of cores].
    #[arg(long, value_name = "COUNT")]
    commit_workers: Option<std::num::NonZeroUsize>,
    /// Number of io_uring instances.
    #[arg(long, default_value = "3", value_name = "COUNT")]
    io_workers: std::num::NonZeroUsize,
    /// Size of the page cache and of the leaf cache. The default holds 50 million keys.
    #[arg(long, default_value_t = 4096, value_name = "MIB")]
    cache_mib: usize,
    /// Number of 4 KiB hash table buckets. The default suffices for 100 million keys.
    #[arg(long, default_value_t = 600_000, value_name = "COUNT")]
    buckets: u32,
    /// Fetch Merkle pages while signatures are verified. Off by default: with every page cached, it
    /// gains nothing (journal/conventional-pipeline.md). Use it when the caches are too small.
    #[arg(long)]
    pub warm_up: bool,
}

/// Returns `changes` as the sorted writes that a session takes.
pub fn convert_changes(mut changes: Vec<(Key, Value)>) -> Vec<([u8; 32], KeyReadWrite)> {
    changes.par_sort_unstable_by_key(|(key, _)| (key.get_prefix(), *key));
    let convert_change = |(key, value): &(Key, Value)| {
        (
            key.0,
            KeyReadWrite::Write((!value.is_absent()).then(|| value.as_bytes().to_vec())),
        )
    };
    changes.par_iter().map(convert_change).collect()
}

/// Creates a database in the empty `directory` and commits `genesis`, one key range at a time.
pub fn create_database(
    directory: &Path,
    arguments: &DatabaseArguments,
    genesis: &Genesis,
) -> Result<Database> {
    let mut options = Options::new();
    options.path(directory);
    options.commit_concurrency(
        arguments
            .commit_workers
            .map_or(rayon::current_num_threads(), usize::from),
    );
    options.io_workers(arguments.io_workers.get());
    options.page_cache_size(arguments.cache_mib);
    options.leaf_cache_size(arguments.cache_mib);
    options.hashtable_buckets(arguments.buckets);
    options.warm_up(arguments.warm_up);
    let database = Database::open(options)?;
    let range_count = genesis
        .estimate_record_count()
        .div_ceil(LOAD_RECORD_COUNT)
        .next_power_of_two();
    let ranges = Partitioning::new(range_count.min(256) as usize)
        .expect("the count is a power of two up to 256");
    for range in 0..ranges.partition_count() {
        let records = Mutex::new(Vec::new());
        genesis.emit_records(ranges, range, &|batch| {
            records.lock().extend_from_slice(batch)
        });
        let (session, records) = (
            database.begin_session(SessionParams::default()),
            records.into_inner(),
        );
        let sample_keys: Vec<_> = records.iter().step_by(8).map(|(key, _)| key.0).collect();
        session
            .finish(convert_changes(records))?
            .commit(&database)?;
        // A B-tree leaf holds about 80 records, so this brings nearly all of them into the cache.
        sample_keys
            .into_par_iter()
            .try_for_each(|key| database.read(key).map(drop))?;
    }
    Ok(database)
}
