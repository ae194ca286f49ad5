//! Measures the store under block load:
//! `cargo run --release -p kiroa-trie --example store_benchmark -- --help`.
//!
//! Every read is checked, and the last root is compared with that of a store rebuilt from exports.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use clap::Parser;
use cpu_time::ProcessTime;
use kiroa_trie::{Layout, Store, StoreBuilder};
use kiroa_types::{Hash, Key, Partitioning, StateVersion, UpdateList, UpdateListBuilder, Value};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD_COUNT: usize = 16;
const RETAINED_VERSIONS: usize = 64;
const LOAD_BATCH_SIZE: usize = 8192;
const INITIAL_COUNTER: u64 = 1 << 30;

#[derive(Parser)]
struct Options {
    /// Initial number of keys in all partitions.
    #[arg(long, default_value_t = 50_000_000)]
    keys: usize,
    /// Number of partitions.
    #[arg(long, default_value_t = 4)]
    partitions: usize,
    /// Number of blocks.
    #[arg(long, default_value_t = 200)]
    blocks: usize,
    /// Existing keys that a block reads and updates.
    #[arg(long, default_value_t = 59_600)]
    updates: usize,
    /// Keys that a block reads and creates.
    #[arg(long, default_value_t = 400)]
    creations: usize,
    /// The mean bucket size.
    #[arg(long, default_value_t = kiroa_trie::DEFAULT_RECORDS_PER_BUCKET)]
    records_per_bucket: usize,
    /// Skips the export, reload and proof measurements.
    #[arg(long)]
    blocks_only: bool,
}

/// Wall and CPU time of each run of each stage.
#[derive(Default)]
struct Timings(BTreeMap<&'static str, [Vec<Duration>; 2]>);

impl Timings {
    fn measure<R>(&mut self, stage: &'static str, run: impl FnOnce() -> R) -> R {
        let (cpu_start, wall_start) = (ProcessTime::now(), Instant::now());
        let result = run();
        let times = [wall_start.elapsed(), cpu_start.elapsed()];
        for (samples, time) in self.0.entry(stage).or_default().iter_mut().zip(times) {
            samples.push(time);
        }
        result
    }

    fn print_table(self) {
        println!("stage (ms)          wall p50   wall p99   wall max    CPU p50    CPU p10");
        for (stage, [mut wall, mut cpu]) in self.0 {
            wall.sort();
            cpu.sort();
            let last = wall.len() - 1;
            let row = [
                wall[last / 2],
                wall[last * 99 / 100],
                wall[last],
                cpu[last / 2],
                cpu[last / 10],
            ];
            println!(
                "{stage:<17}{}",
                row.map(|time| format!("{:11.3}", time.as_secs_f64() * 1e3))
                    .concat()
            );
        }
    }
}

fn derive_key(index: usize) -> Key {
    Hash(SmallRng::seed_from_u64(index as u64).random())
}

fn load_stores(options: &Options) -> Vec<Store> {
    let partitioning =
        Partitioning::new(options.partitions).expect("--partitions is a power of two up to 256");
    let segment_count = Layout::choose_segment_count((options.keys / options.partitions) as u64);
    let builders: Vec<_> = (0..partitioning.partition_count())
        .map(|partition| {
            let layout = Layout::new(partitioning, partition, segment_count).unwrap();
            StoreBuilder::new(layout.with_records_per_bucket(options.records_per_bucket))
        })
        .collect();
    (0..options.keys)
        .into_par_iter()
        .step_by(LOAD_BATCH_SIZE)
        .for_each(|start| {
            let mut batches = vec![Vec::new(); builders.len()];
            for key in (start..options.keys.min(start + LOAD_BATCH_SIZE)).map(derive_key) {
                batches[usize::from(partitioning.find_partition(&key))]
                    .push((key, Value::from_counter(INITIAL_COUNTER)));
            }
            builders
                .iter()
                .zip(batches)
                .for_each(|(builder, batch)| builder.load_records(&batch).unwrap());
        });
    builders
        .into_par_iter()
        .map(|builder| builder.finish(StateVersion::default()).unwrap())
        .collect()
}

/// What one shard asks of one partition.
#[derive(Clone, Default)]
struct Request {
    keys: Vec<Key>,
    expected_counters: Vec<u64>,
    updates: UpdateListBuilder,
}

struct Chain {
    stores: Vec<Store>,
    versions: VecDeque<StateVersion>,
    /// For each key, the sum of its credits modulo 256.
    credit_sums: Vec<u8>,
    rng: SmallRng,
    timings: Timings,
    encoded_bytes: usize,
}

impl Chain {
    /// Returns the requests of each partition.
    fn draw_requests(&mut self, options: &Options) -> Vec<Vec<Request>> {
        let key_count = self.credit_sums.len();
        self.credit_sums.resize(key_count + options.creations, 0);
        let mut indexes: Vec<_> = (key_count..self.credit_sums.len()).collect();
        indexes.extend(
            (0..options.updates)
                .filter(|_| key_count > 0)
                .map(|_| self.rng.random_range(0..key_count)),
        );
        let mut requests = vec![vec![Request::default(); SHARD_COUNT]; self.stores.len()];
        let mut credits = Vec::new();
        for index in indexes {
            let (key, credit) = (derive_key(index), self.rng.random_range(1..10_000u64));
            let partition =
                usize::from(self.stores[0].layout().partitioning().find_partition(&key));
            let request = &mut requests[partition][self.rng.random_range(0..SHARD_COUNT)];
            request.keys.push(key);
            request
                .expected_counters
                .push(self.credit_sums[index].into());
            request.updates.push_credit(&key, credit);
            credits.push((index, credit as u8));
        }
        for (index, credit) in credits {
            self.credit_sums[index] = self.credit_sums[index].wrapping_add(credit);
        }
        requests
    }

    /// Runs a block on a base that is staged but not yet hashed, as in a full pipeline.
    fn run_block(&mut self, requests: Vec<Vec<Request>>) {
        let Self {
            stores,
            versions,
            timings,
            ..
        } = self;
        let base = versions[versions.len() - 1];
        let version = base.derive_child(&Hash::ZERO);
        let reads: Vec<_> = stores
            .iter()
            .zip(&requests)
            .flat_map(|(store, requests)| requests.iter().map(move |request| (store, request)))
            .collect();
        let replies: Vec<_> = timings.measure("1 read", || {
            reads
                .par_iter()
                .map(|(store, request)| store.read(base, &request.keys).unwrap())
                .collect()
        });
        for ((_, request), reply) in reads.iter().zip(replies) {
            let low_bytes = reply
                .iter()
                .map(|value| u64::from(value.first().copied().unwrap_or(0)));
            assert!(low_bytes.eq(request.expected_counters.iter().copied()));
        }
        let finish_lists = |requests: Vec<Request>| {
            requests
                .into_iter()
                .map(|request| request.updates.finish())
                .collect()
        };
        let updates: Vec<Vec<UpdateList>> = requests.into_iter().map(finish_lists).collect();
        let write_sets: Vec<_> = timings.measure("2 resolve, stage", || {
            let stage_updates = |(store, updates): (&Store, &Vec<UpdateList>)| {
                let write_set = store.resolve(base, updates).unwrap();
                store.stage(base, version, write_set.clone()).unwrap();
                write_set
            };
            stores.par_iter().zip(&updates).map(stage_updates).collect()
        });
        timings.measure("3 root", || {
            stores
                .par_iter()
                .for_each(|store| assert!(store.compute_root(base).is_ok()))
        });
        self.encoded_bytes = timings.measure("4 digest, encode", || {
            write_sets
                .par_iter()
                .map(|write_set| {
                    std::hint::black_box((write_set.digest(), write_set.encode()))
                        .1
                        .len()
                })
                .sum()
        });
        stores.iter().for_each(Store::prefault_growth);
        versions.push_back(version);
        if versions.len() > RETAINED_VERSIONS {
            versions.pop_front();
            timings.measure("5 prune", || {
                stores
                    .iter()
                    .for_each(|store| store.prune(versions[0]).unwrap())
            });
        }
    }

    /// Measures proofs and a checkpoint's round trip on the first partition.
    fn measure_other_operations(&mut self) {
        let Self {
            stores,
            versions,
            timings,
            ..
        } = self;
        let (store, version) = (&stores[0], versions[versions.len() - 1]);
        let root = store.compute_root(version).unwrap();
        for key in (0..2000)
            .map(derive_key)
            .filter(|key| store.layout().find_segment(key).is_ok())
        {
            timings.measure("6 prove newest", || store.prove(version, &key).unwrap());
            timings.measure("7 prove oldest", || store.prove(versions[0], &key).unwrap());
        }
        let segments: Vec<_> = (0..store.layout().segment_count())
            .map(|index| {
                timings.measure("8 export segment", || {
                    store.export_segment(version, index).unwrap()
                })
            })
            .collect();
        let reloaded = timings.measure("9 reload partition", || {
            let builder = StoreBuilder::new(store.layout());
            segments
                .par_iter()
                .enumerate()
                .for_each(|(index, segment)| builder.load_segment(index, segment).unwrap());
            builder.finish(version).unwrap()
        });
        assert_eq!(reloaded.compute_root(version), Ok(root));
    }
}

/// Prints the process's memory, without the benchmark's own byte a key. Linux only.
fn print_memory(moment: &str, key_count: usize) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    for line in status
        .lines()
        .filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"))
    {
        let kibibytes: f64 = line.split_whitespace().nth(1).unwrap().parse().unwrap();
        println!(
            "{moment}: {} {:.1} bytes a key",
            &line[..5],
            kibibytes * 1024.0 / key_count as f64 - 1.0
        );
    }
}

fn main() {
    // As in the `kiroa` binary: mimalloc's `no_thp` feature disables huge pages for the tables too.
    rustix::thread::disable_transparent_huge_pages(false).ok();
    let options = Options::parse();
    let mut timings = Timings::default();
    let mut credit_sums = vec![1; options.keys];
    credit_sums.fill(std::hint::black_box(0));
    let stores = timings.measure("0 genesis", || load_stores(&options));
    print_memory("after genesis", options.keys);
    let (versions, rng) = (
        [StateVersion::default()].into(),
        SmallRng::seed_from_u64(u64::MAX),
    );
    let mut chain = Chain {
        stores,
        versions,
        credit_sums,
        rng,
        timings,
        encoded_bytes: 0,
    };
    for _ in 0..options.blocks {
        let requests = chain.draw_requests(&options);
        chain.run_block(requests);
    }
    print_memory("after blocks", chain.credit_sums.len());
    println!("last write sets: {} bytes encoded", chain.encoded_bytes);
    if !options.blocks_only {
        chain.measure_other_operations();
    }
    chain.timings.print_table();
}
