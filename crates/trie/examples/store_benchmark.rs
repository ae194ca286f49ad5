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
use kiroa_trie::{EarlyUpdates, GroupedUpdates, Layout, Store, StoreBuilder, WriteSet};
use kiroa_types::{
    Hash, Key, KeyList, Partitioning, StateVersion, UpdateList, UpdateListBuilder, Value,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RETAINED_VERSIONS: usize = 64;
const MAX_PREPARED_BYTES: usize = 256 << 20;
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
    /// Additional initial keys that share `--prefix-bits` leading bits.
    #[arg(long, default_value_t = 0)]
    ground_keys: usize,
    /// Existing ground keys that a block reads and updates.
    #[arg(long, default_value_t = 0)]
    ground_updates: usize,
    /// Ground keys that a block reads and creates.
    #[arg(long, default_value_t = 0)]
    ground_creations: usize,
    /// Length of the ground keys' common prefix, up to 64.
    #[arg(long, default_value_t = 13)]
    prefix_bits: u32,
    /// Number of requests into which a block's keys in one partition are divided.
    #[arg(long, default_value_t = 16)]
    shards: usize,
    /// Distance from the newest staged version back to the one that a block reads.
    #[arg(long, default_value_t = 0)]
    lookback: usize,
    /// Number of versions that are staged but not hashed when a block starts.
    #[arg(long, default_value_t = 1)]
    unhashed: usize,
    /// Number of versions that one call hashes.
    #[arg(long, default_value_t = 1)]
    hashed_together: usize,
    /// Numbers of those requests that each round hashes before the others. Needs `--unhashed 0`.
    #[arg(long, value_delimiter = ',')]
    early_shards: Vec<usize>,
    /// Number of calls in which the keys of those requests are prepared before the block.
    #[arg(long, default_value_t = 0)]
    preparations: usize,
    /// The mean bucket size.
    #[arg(long, default_value_t = kiroa_trie::DEFAULT_RECORDS_PER_BUCKET)]
    records_per_bucket: usize,
    /// Number of keys of each kind that are proved.
    #[arg(long, default_value_t = 2000)]
    proofs: usize,
    /// Also decodes each encoded write set, as a lagging replica does.
    #[arg(long)]
    decode: bool,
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

/// The index of the ordinary keys and of the ground keys in arrays of two.
const ORDINARY: usize = 0;
const GROUND: usize = 1;

impl Options {
    fn derive_key(&self, kind: usize, index: usize) -> Key {
        let mut key = Hash(SmallRng::seed_from_u64((2 * index + kind) as u64).random());
        if kind == GROUND {
            let prefix = key.get_prefix().unbounded_shr(self.prefix_bits);
            key.0[..8].copy_from_slice(&prefix.to_be_bytes());
        }
        key
    }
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
    let key_count = options.keys + options.ground_keys;
    let derive_key = |index: usize| match index.checked_sub(options.keys) {
        None => options.derive_key(ORDINARY, index),
        Some(index) => options.derive_key(GROUND, index),
    };
    (0..key_count)
        .into_par_iter()
        .step_by(LOAD_BATCH_SIZE)
        .for_each(|start| {
            let mut batches = vec![Vec::new(); builders.len()];
            for key in (start..key_count.min(start + LOAD_BATCH_SIZE)).map(derive_key) {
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

/// Calls `run` with each store and its index. Like a node's jobs, a single one runs outside rayon.
fn for_each_store<R: Send>(stores: &[Store], run: impl Fn(usize, &Store) -> R + Sync) -> Vec<R> {
    match stores {
        [store] => vec![run(0, store)],
        _ => (stores.par_iter().enumerate())
            .map(|(index, store)| run(index, store))
            .collect(),
    }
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
    /// For each key of either kind, the sum of its credits modulo 256 at the version that is read.
    credit_sums: [Vec<u8>; 2],
    /// The kind, index and amount of each credit of each later block.
    later_credits: VecDeque<Vec<(usize, usize, u8)>>,
    rng: SmallRng,
    timings: Timings,
    encoded_bytes: usize,
}

impl Chain {
    /// Returns the requests of each partition.
    fn draw_requests(&mut self, options: &Options) -> Vec<Vec<Request>> {
        let mut indexes = Vec::new();
        for (kind, update_count, creation_count) in [
            (ORDINARY, options.updates, options.creations),
            (GROUND, options.ground_updates, options.ground_creations),
        ] {
            let key_count = self.credit_sums[kind].len();
            self.credit_sums[kind].resize(key_count + creation_count, 0);
            let updated = (0..update_count)
                .filter(|_| key_count > 0)
                .map(|_| self.rng.random_range(0..key_count));
            let created = key_count..key_count + creation_count;
            indexes.extend(created.chain(updated).map(|index| (kind, index)));
        }
        let mut requests = vec![vec![Request::default(); options.shards]; self.stores.len()];
        let mut credits = Vec::new();
        for (kind, index) in indexes {
            let (key, credit) = (
                options.derive_key(kind, index),
                self.rng.random_range(1..10_000u64),
            );
            let partition =
                usize::from(self.stores[0].layout().partitioning().find_partition(&key));
            let request = &mut requests[partition][self.rng.random_range(0..options.shards)];
            request.keys.push(key);
            request
                .expected_counters
                .push(self.credit_sums[kind][index].into());
            request.updates.push_credit(&key, credit);
            credits.push((kind, index, credit as u8));
        }
        self.later_credits.push_back(credits);
        let visible_count = self.later_credits.len().saturating_sub(options.lookback);
        for (kind, index, credit) in self.later_credits.drain(..visible_count).flatten() {
            let sum = &mut self.credit_sums[kind][index];
            *sum = sum.wrapping_add(credit);
        }
        requests
    }

    /// Runs a block. By default its base is staged but not yet hashed, as in a full pipeline.
    fn run_block(&mut self, options: &Options, requests: Vec<Vec<Request>>) {
        let Self {
            stores,
            versions,
            timings,
            ..
        } = self;
        let base = versions[versions.len() - 1];
        let version = base.derive_child(&Hash::ZERO);
        let read_version = versions[(versions.len() - 1).saturating_sub(options.lookback)];
        let reads: Vec<_> = stores
            .iter()
            .zip(&requests)
            .flat_map(|(store, requests)| requests.iter().map(move |request| (store, request)))
            .collect();
        timings.measure("0 prepare", || {
            for_each_store(stores, |index, store| {
                let lists = requests[index]
                    .iter()
                    .map(|it| KeyList::from_keys(&it.keys));
                let lists = Vec::from_iter(lists.filter(|_| options.preparations > 0));
                (lists.chunks(options.shards.div_ceil(options.preparations.max(1))))
                    .for_each(|lists| store.prepare_keys(lists, MAX_PREPARED_BYTES));
            })
        });
        let replies: Vec<_> = timings.measure("1 read", || {
            reads
                .par_iter()
                .map(|(store, request)| store.read(read_version, &request.keys).unwrap())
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
        let group_lists = |lists: &[UpdateList]| -> Vec<_> {
            let partitioning = stores[0].layout().partitioning();
            (lists
                .iter()
                .map(|list| GroupedUpdates::new(partitioning, list)))
            .collect()
        };
        let early: Vec<_> = stores.iter().map(|_| EarlyUpdates::default()).collect();
        let mut early_count = 0;
        for (round, count) in options.early_shards.iter().enumerate() {
            for (early, lists) in early.iter().zip(&updates) {
                early.append_lists(group_lists(&lists[early_count..][..*count]));
            }
            early_count += count;
            timings.measure(["2 first round", "2 later round"][round.min(1)], || {
                for_each_store(stores, |index, store| {
                    store.hash_early_updates(base, &early[index])
                })
            });
        }
        let groups: Vec<_> = timings.measure("2 group", || {
            for_each_store(stores, |index, _| {
                group_lists(&updates[index][early_count..])
            })
        });
        let write_sets: Vec<_> = timings.measure("2 resolve, stage", || {
            let stage_updates = |index: usize, store: &Store| {
                let write_set = match early_count {
                    0 => store.resolve_grouped(base, &groups[index]),
                    _ => store.resolve_with_early(base, &early[index], &groups[index]),
                };
                let write_set = write_set.unwrap();
                store.stage(base, version, write_set.clone()).unwrap();
                write_set
            };
            for_each_store(stores, stage_updates)
        });
        versions.push_back(version);
        if let Some(index) = (versions.len() - 1).checked_sub(options.unhashed)
            && (versions[index].height as usize).is_multiple_of(options.hashed_together)
        {
            timings.measure("3 root", || {
                for_each_store(stores, |_, store| {
                    store.compute_root(versions[index]).unwrap()
                })
            });
        }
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
        if options.decode {
            let encoded: Vec<_> = write_sets.iter().map(WriteSet::encode).collect();
            timings.measure("4 decode", || {
                for_each_store(stores, |index, store| {
                    store.decode_write_set(base, &encoded[index]).unwrap()
                })
            });
        }
        stores.iter().for_each(Store::prefault_growth);
        if versions.len() > RETAINED_VERSIONS + options.unhashed {
            versions.pop_front();
            timings.measure("5 prune", || {
                stores
                    .iter()
                    .for_each(|store| store.prune(versions[0]).unwrap())
            });
        }
    }

    /// Measures proofs and a checkpoint's round trip on the first partition.
    fn measure_other_operations(&mut self, options: &Options) {
        let Self {
            stores,
            versions,
            timings,
            credit_sums,
            ..
        } = self;
        let (store, version) = (&stores[0], versions[versions.len() - 1]);
        let root = store.compute_root(version).unwrap();
        let last_index = versions.len() - 1;
        for (kind, stage, version_index) in [
            (ORDINARY, "6 prove newest", last_index),
            (ORDINARY, "6 prove parent", last_index.saturating_sub(1)),
            (ORDINARY, "6 prove oldest", 0),
            (GROUND, "7 ground newest", last_index),
            (GROUND, "7 ground parent", last_index.saturating_sub(1)),
            (GROUND, "7 ground oldest", 0),
        ] {
            let keys = (0..options.proofs.min(credit_sums[kind].len()))
                .map(|index| options.derive_key(kind, index));
            for key in keys.filter(|key| store.layout().find_segment(key).is_ok()) {
                timings.measure(stage, || {
                    store.prove(versions[version_index], &key).unwrap()
                });
            }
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
    let credit_sums = [options.keys, options.ground_keys].map(|key_count| {
        let mut sums = vec![1; key_count];
        sums.fill(std::hint::black_box(0));
        sums
    });
    let stores = timings.measure("0 genesis", || load_stores(&options));
    print_memory("after genesis", options.keys + options.ground_keys);
    let (versions, rng) = (
        [StateVersion::default()].into(),
        SmallRng::seed_from_u64(u64::MAX),
    );
    let mut chain = Chain {
        stores,
        versions,
        credit_sums,
        later_credits: VecDeque::new(),
        rng,
        timings,
        encoded_bytes: 0,
    };
    for _ in 0..options.blocks {
        let requests = chain.draw_requests(&options);
        chain.run_block(&options, requests);
    }
    print_memory("after blocks", chain.credit_sums.iter().map(Vec::len).sum());
    println!("last write sets: {} bytes encoded", chain.encoded_bytes);
    if !options.blocks_only {
        chain.measure_other_operations(&options);
    }
    chain.timings.print_table();
}
