//! The segment files and log of one store, in memory and with faults.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use kiroa_trie::{
    EncodedSegment, Layout, LoggedBlock, Merge, SegmentFile, SegmentLimits, SegmentRange,
    SegmentRead, SegmentReader, Store, StoreError, StoreLoader, StoredSegment, encode_segments,
};
use kiroa_types::{Hash, StateVersion};

use crate::model::Records;

/// The state that all files of a store share.
#[derive(Debug, Default)]
struct Device {
    /// While it is not 0, about a quarter of all reads fail or have a flipped bit, as it decides.
    fault_seed: AtomicU64,
    read_bytes: AtomicU64,
}

#[derive(Debug)]
struct File {
    bytes: Bytes,
    device: Arc<Device>,
}

impl SegmentFile for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self.bytes[offset as usize..][..buffer.len()]);
        self.device
            .read_bytes
            .fetch_add(buffer.len() as u64, Relaxed);
        let seed = self.device.fault_seed.load(Relaxed);
        let draw =
            Hash::digest_parts(&[&seed.to_le_bytes(), &offset.to_le_bytes()]).get_prefix() as usize;
        match draw % 8 {
            _ if seed == 0 => (),
            0 => return Err(io::Error::other("injected fault")),
            1 => buffer[draw / 64 % buffer.len()] ^= 1 << (draw / 8 % 8),
            _ => (),
        }
        Ok(())
    }
}

/// Completes the reads in reverse order.
#[derive(Debug)]
struct Reader;

impl SegmentReader for Reader {
    fn read_many(
        &self,
        reads: &[SegmentRead<'_>],
        visit: &mut dyn FnMut(usize, io::Result<&[u8]>),
    ) {
        for (index, read) in reads.iter().enumerate().rev() {
            let mut buffer = vec![0; read.length];
            let result = read.file.read_at(read.offset, &mut buffer);
            visit(index, result.map(|()| &buffer[..]));
        }
    }
}

pub(crate) struct Files {
    pub(crate) layout: Layout,
    pub(crate) limits: SegmentLimits,
    segments: BTreeMap<SegmentRange, StoredSegment>,
    /// The write set and the bucket hashes of each block from height 1 on.
    pub(crate) log: Vec<(Bytes, Bytes)>,
    device: Arc<Device>,
}

pub(crate) fn pack_records(records: &Records, range: SegmentRange) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (key, value) in records
        .iter()
        .filter(|(key, _)| range.contains(key.get_prefix()))
    {
        bytes.extend(
            [
                &key.0[..],
                &[value.as_bytes().len() as u8],
                value.as_bytes(),
            ]
            .concat(),
        );
    }
    bytes
}

impl Files {
    pub(crate) fn new(layout: Layout, limits: SegmentLimits, genesis: &Records) -> Self {
        let mut files = Self {
            layout,
            limits,
            segments: BTreeMap::new(),
            log: Vec::new(),
            device: Arc::default(),
        };
        for range in layout.list_stripe_ranges() {
            files.write_segments(
                &encode_segments(range, 0, &pack_records(genesis, range), limits).unwrap(),
            );
        }
        files
    }

    pub(crate) fn set_fault_seed(&self, seed: u64) {
        self.device.fault_seed.store(seed, Relaxed);
    }

    pub(crate) fn count_read_bytes(&self) -> u64 {
        self.device.read_bytes.load(Relaxed)
    }

    pub(crate) fn list_ranges(&self) -> Vec<SegmentRange> {
        self.segments.keys().copied().collect()
    }

    pub(crate) fn write_segments(
        &mut self,
        segments: &[EncodedSegment],
    ) -> Vec<Arc<dyn SegmentFile>> {
        let write_segment = |segment: &EncodedSegment| {
            let range = segment.header.range();
            self.segments
                .retain(|other, _| !other.covers(range) && !range.covers(*other));
            let file: Arc<dyn SegmentFile> = Arc::new(File {
                bytes: segment.bytes.clone(),
                device: self.device.clone(),
            });
            let stored = StoredSegment {
                header: segment.header,
                file: file.clone(),
            };
            self.segments.insert(range, stored);
            file
        };
        segments.iter().map(write_segment).collect()
    }

    pub(crate) fn install_merge(&mut self, store: &Store, merge: Merge) {
        let files = self.write_segments(merge.segments());
        let mut written = kiroa_trie::WrittenMerges::default();
        written.push_merge(merge, files);
        store.install_merges(written);
    }

    /// Runs the merges that the memory limit of `store` needs.
    pub(crate) fn run_selected_merges(&mut self, store: &Store, version: StateVersion) {
        while let Some(range) = store.select_merge() {
            self.install_merge(
                store,
                store.prepare_merge(version, range, self.limits).unwrap(),
            );
        }
    }

    /// Opens the store at `version`, the end of the log.
    pub(crate) fn open_store(
        &self,
        memory_limit: u64,
        version: StateVersion,
    ) -> Result<Store, StoreError> {
        assert_eq!(version.height, self.log.len() as u64);
        let segments = self.segments.values().cloned();
        let mut loader = StoreLoader::new(
            self.layout,
            Arc::new(Reader),
            memory_limit,
            segments.collect(),
        )?;
        let blocks = self
            .log
            .iter()
            .zip(1..)
            .map(|((write_set, bucket_hashes), height)| LoggedBlock {
                height,
                write_set,
                bucket_hashes,
            });
        for blocks in blocks.collect::<Vec<_>>().chunks(3) {
            loader.apply_blocks(blocks)?;
        }
        loader.finish(version)
    }

    /// Returns the least memory limit with which the store opens.
    pub(crate) fn find_min_limit(&self) -> u64 {
        let version = StateVersion {
            height: self.log.len() as u64,
            lineage: Hash::ZERO,
        };
        match self.open_store(0, version) {
            Err(StoreError::MemoryLimit { index_bytes, .. }) => index_bytes,
            // The segments have no record, so nothing is paged.
            result => result.map(|_| 0).unwrap(),
        }
    }
}
