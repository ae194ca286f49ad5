//! Measures the processor time and memory of a paged store:
//! `cargo run --release -p kiroa-trie --example paging_benchmark -- --help`.
//!
//! Its files stay in the page cache, and the time to copy from there is subtracted. The last root
//! is compared with that of a store reopened from the files and the log.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use kiroa_trie::{
    EncodedSegment, Layout, LoggedBlock, SegmentFile, SegmentLimits, SegmentRange, SegmentRead,
    SegmentReader, Store, StoreLoader, StoredSegment, encode_segments,
};
use kiroa_types::{Hash, Key, Partitioning, StateVersion, UpdateListBuilder};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The keys are generated in this many ranges, so that they need no sorting as a whole.
const RANGE_BITS: u32 = 8;
/// The processor time spent in system calls on files.
static FILE_NANOSECONDS: AtomicU64 = AtomicU64::new(0);

#[derive(Parser)]
struct Options {
    /// Directory for the temporary files: about 60 bytes a key.
    #[arg(long, default_value = "/dev/shm")]
    directory: PathBuf,
    /// Number of keys.
    #[arg(long, default_value_t = 50_000_000)]
    keys: u64,
    /// The memory limit, in bytes a key.
    #[arg(long, default_value_t = 8.0)]
    bytes_per_key: f64,
    /// Number of blocks. The first half is not measured.
    #[arg(long, default_value_t = 600)]
    blocks: u64,
    /// Keys that a block reads and changes; 3% of the cold ones are new.
    #[arg(long, default_value_t = 15_000)]
    changes: usize,
    /// Size of a set that gets 90% of the changes; 0 for uniform changes.
    #[arg(long, default_value_t = 0)]
    active_keys: u64,
    /// Makes every change create a key that shares this many leading bits with all others.
    #[arg(long)]
    prefix_bits: Option<u32>,
    /// Number of retained versions.
    #[arg(long, default_value_t = 8)]
    versions: usize,
    /// Maximum number of records in a bucket.
    #[arg(long, default_value_t = SegmentLimits::default().max_bucket_records)]
    bucket_records: usize,
}

fn measure_file_call<R>(call: impl FnOnce() -> R) -> R {
    let start = ThreadTime::now();
    let result = call();
    FILE_NANOSECONDS.fetch_add(start.elapsed().as_nanos() as u64, Relaxed);
    result
}

#[derive(Debug)]
struct CachedFile(File);

impl SegmentFile for CachedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        match buffer.len() > 1 << 16 {
            true => measure_file_call(|| self.0.read_exact_at(buffer, offset)),
            false => self.0.read_exact_at(buffer, offset),
        }
    }
}

#[derive(Debug)]
struct Reader;

impl SegmentReader for Reader {
    fn read_many(
        &self,
        reads: &[SegmentRead<'_>],
        visit: &mut dyn FnMut(usize, io::Result<&[u8]>),
    ) {
        let mut buffer = Vec::new();
        measure_file_call(|| {
            for (index, read) in reads.iter().enumerate() {
                buffer.resize(read.length, 0);
                let result = read.file.read_at(read.offset, &mut buffer);
                visit(index, result.map(|()| &buffer[..]));
            }
        });
    }
}

fn write_file(options: &Options, parts: &[&[u8]]) -> Arc<dyn SegmentFile> {
    measure_file_call(|| {
        let mut file = tempfile::tempfile_in(&options.directory).unwrap();
        parts
            .iter()
            .for_each(|bytes| file.write_all(bytes).unwrap());
        Arc::new(CachedFile(file))
    })
}

fn derive_key(index: u64) -> Key {
    let mut key = Hash(SmallRng::seed_from_u64(index).random());
    key.0[0] = index as u8;
    key
}

/// The height and file of each segment.
type Segments = BTreeMap<SegmentRange, (kiroa_trie::SegmentHeader, Arc<dyn SegmentFile>)>;

fn write_segments(options: &Options, segments: &[EncodedSegment]) -> Segments {
    let write_segment = |EncodedSegment { header, bytes }: &EncodedSegment| {
        (header.range(), (*header, write_file(options, &[bytes])))
    };
    segments.iter().map(write_segment).collect()
}

fn write_genesis(options: &Options, limits: SegmentLimits) -> Segments {
    let write_range = |first: u64| {
        let mut keys: Vec<_> = (first..options.keys)
            .step_by(1 << RANGE_BITS)
            .map(derive_key)
            .collect();
        keys.sort_unstable_by_key(Key::get_prefix);
        let mut records = Vec::with_capacity(41 * keys.len());
        for key in keys {
            records.extend_from_slice(&key.0);
            records.extend_from_slice(&[8, 1, 0, 0, 0, 1, 0, 0, 0]);
        }
        let range = SegmentRange {
            first: first << (64 - RANGE_BITS),
            depth: RANGE_BITS,
        };
        write_segments(
            options,
            &encode_segments(range, 0, &records, limits).unwrap(),
        )
    };
    (0..1 << RANGE_BITS)
        .into_par_iter()
        .flat_map(write_range)
        .collect()
}

/// A block's write set and bucket hashes in a file.
struct LogRecord {
    height: u64,
    file: Arc<dyn SegmentFile>,
    lengths: [usize; 2],
}

fn open_store(
    options: &Options,
    segments: &Segments,
    log: &VecDeque<LogRecord>,
    version: StateVersion,
) -> Store {
    let layout = Layout::new(Partitioning::new(1).unwrap(), 0, 32).unwrap();
    let segments = segments.values().map(|(header, file)| StoredSegment {
        header: *header,
        file: file.clone(),
    });
    let limit = (options.bytes_per_key * options.keys as f64) as u64;
    let mut loader = StoreLoader::new(layout, Arc::new(Reader), limit, segments.collect()).unwrap();
    for records in Vec::from_iter(log).chunks(8) {
        let read_record = |record: &&LogRecord| {
            let mut bytes = vec![0; record.lengths.iter().sum()];
            record.file.read_at(0, &mut bytes).unwrap();
            bytes
        };
        let contents: Vec<_> = records.par_iter().map(read_record).collect();
        let blocks = records
            .iter()
            .zip(&contents)
            .map(|(record, bytes)| LoggedBlock {
                height: record.height,
                write_set: &bytes[..record.lengths[0]],
                bucket_hashes: &bytes[record.lengths[0]..],
            });
        loader.apply_blocks(&blocks.collect::<Vec<_>>()).unwrap();
    }
    loader.finish(version).unwrap()
}

/// The processor time of each stage, without that of the files.
#[derive(Default)]
struct Timings(BTreeMap<&'static str, f64>);

impl Timings {
    fn measure<R>(&mut self, stage: &'static str, run: impl FnOnce() -> R) -> R {
        let (start, file_start) = (ProcessTime::now(), FILE_NANOSECONDS.load(Relaxed));
        let result = run();
        let file_nanoseconds = FILE_NANOSECONDS.load(Relaxed) - file_start;
        *self.0.entry(stage).or_default() +=
            start.elapsed().as_secs_f64() - file_nanoseconds as f64 / 1e9;
        result
    }
}

fn read_status_bytes(field: &str) -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    1024.0
        * line
            .split_whitespace()
            .nth(1)
            .unwrap()
            .parse::<f64>()
            .unwrap()
}

fn draw_keys(options: &Options, rng: &mut SmallRng) -> Vec<Key> {
    if let Some(bit_count) = options.prefix_bits {
        let draw_key = |_| {
            let mut key = Hash(rng.random());
            let prefix = key.get_prefix().unbounded_shr(bit_count);
            key.0[..8].copy_from_slice(&prefix.to_be_bytes());
            key
        };
        return (0..options.changes).map(draw_key).collect();
    }
    let draw_index = |_| match rng.random_range(0..1000) {
        ..900 if options.active_keys > 0 => rng.random_range(0..options.active_keys),
        _ => rng.random_range(0..options.keys + options.keys / 32),
    };
    (0..options.changes)
        .map(draw_index)
        .map(derive_key)
        .collect()
}

fn main() {
    let options = &Options::parse();
    let mut file_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    file_limit.current = file_limit.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, file_limit).unwrap();
    let limits = SegmentLimits {
        max_bucket_records: options.bucket_records,
        ..SegmentLimits::default()
    };
    let (mut segments, mut log) = (write_genesis(options, limits), VecDeque::new());
    let mut versions = VecDeque::from([StateVersion::default()]);
    let store = open_store(options, &segments, &log, versions[0]);
    let (mut rng, mut timings) = (SmallRng::seed_from_u64(1), Timings::default());
    let (mut merged_bytes, mut logged_bytes, mut first_counts, mut max_rss) =
        (0, 0, store.get_read_counts(), 0.0f64);
    for height in 1..=options.blocks {
        if height == options.blocks / 2 + 1 {
            (merged_bytes, logged_bytes, max_rss) = (0, 0, 0.0);
            (timings, first_counts) = (Timings::default(), store.get_read_counts());
        }
        let (base, keys) = (versions[versions.len() - 1], draw_keys(options, &mut rng));
        timings.measure("1 open and read", || {
            keys.chunks(2_000)
                .for_each(|keys| drop(store.read(base, keys).unwrap()))
        });
        let mut updates = UpdateListBuilder::default();
        keys.iter().for_each(|key| updates.push_credit(key, 1));
        let (updates, version) = ([updates.finish()], base.derive_child(&Hash::ZERO));
        let write_set = timings.measure("2 resolve", || store.resolve(base, &updates).unwrap());
        store.stage(base, version, write_set.clone()).unwrap();
        timings.measure("3 root", || store.compute_root(version).unwrap());
        let parts = timings.measure("4 encode", || {
            [
                write_set.encode(),
                store.encode_bucket_hashes(version).unwrap(),
            ]
        });
        logged_bytes += parts[0].len() + parts[1].len();
        log.push_back(LogRecord {
            height,
            file: write_file(options, &[&parts[0], &parts[1]]),
            lengths: parts.map(|part| part.len()),
        });
        versions.push_back(version);
        versions.drain(..versions.len().saturating_sub(options.versions));
        store.prune(versions[0]).unwrap();
        // As under load, the tree is ahead of the merged version.
        timings.measure("5 merge", || {
            while let Some(range) = store.select_merge() {
                let merge = store.prepare_merge(base, range, limits).unwrap();
                merged_bytes += merge
                    .segments()
                    .iter()
                    .map(|segment| segment.bytes.len())
                    .sum::<usize>();
                let written = write_segments(options, merge.segments());
                let files = written.values().map(|(_, file)| file.clone());
                let mut merges = kiroa_trie::WrittenMerges::default();
                merges.push_merge(merge, files.collect());
                store.install_merges(merges);
                measure_file_call(|| segments.retain(|other, _| !range.covers(*other)));
                segments.extend(written);
            }
        });
        let min_height = segments
            .values()
            .map(|(header, _)| header.height())
            .min()
            .unwrap();
        log.retain(|record| record.height > min_height);
        max_rss = max_rss.max(read_status_bytes("VmRSS"));
    }
    let change_count = (options.blocks.div_ceil(2) * options.changes as u64) as f64;
    for (stage, seconds) in &timings.0 {
        print!("{} {:.2}, ", &stage[2..], 1e6 * seconds / change_count);
    }
    println!(
        "total {:.2} us a change",
        1e6 * timings.0.values().sum::<f64>() / change_count
    );
    let (counts, usage) = (store.get_read_counts(), store.get_memory_usage());
    println!(
        "a change: {:.2} reads of {:.0} B, {:.0} B merged, {:.0} B logged",
        (counts.bucket_count - first_counts.bucket_count) as f64 / change_count,
        counts.byte_count as f64 / counts.bucket_count as f64,
        merged_bytes as f64 / change_count,
        logged_bytes as f64 / change_count,
    );
    let [resident, index, overlay, cache] = [
        usage.resident_bytes,
        usage.index_bytes,
        usage.overlay_bytes,
        usage.cache_bytes,
    ]
    .map(|byte_count| byte_count as f64 / options.keys as f64);
    println!(
        "B a key: resident {resident:.2}, index {index:.2}, overlay {overlay:.2}, cache {cache:.2}, process at most {:.2}",
        max_rss / options.keys as f64
    );
    let newest = versions[versions.len() - 1];
    for (name, version) in [("newest", newest), ("oldest", versions[0])] {
        let (start, read_count) = (Instant::now(), store.get_read_counts().bucket_count);
        (0..1000).for_each(|index| drop(store.prove(version, &derive_key(index)).unwrap()));
        let read_count = (store.get_read_counts().bucket_count - read_count) as f64;
        print!(
            "proof at the {name} version {:.0?} with {:.2} reads; ",
            start.elapsed() / 1000,
            read_count / 1000.0
        );
    }
    let root = store.compute_root(newest);
    drop(store);
    let (start, cpu_start) = (Instant::now(), ProcessTime::now());
    assert_eq!(
        open_store(options, &segments, &log, newest).compute_root(newest),
        root
    );
    println!(
        "restart over {} blocks {:.2?}, CPU {:.2?}",
        log.len(),
        start.elapsed(),
        cpu_start.elapsed()
    );
}
