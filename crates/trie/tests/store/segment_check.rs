//! P2 and P5 for a segment file with any contents. The fuzz target `segment` shares this file.

use std::{io, sync::Arc};

use kiroa_trie::{
    Layout, SegmentFile, SegmentHeader, SegmentLimits, SegmentRead, SegmentReader, Store,
    StoreError, StoreLoader, StoredSegment, decode_segment, encode_segments,
};
use kiroa_types::{Hash, Key, Partitioning, StateVersion};

const RECORD_COUNT: u8 = 60;
const LIMITS: SegmentLimits = SegmentLimits {
    max_segment_bytes: usize::MAX,
    max_bucket_records: 12,
};
/// Holds the index, but not the records.
const PAGED_LIMIT_BYTES: u64 = 2000;
/// The offsets of `bucket_count` and of the first checksum in a header, and the size of an index entry.
const BUCKET_COUNT_OFFSET: usize = 40;
const CHECKSUMS_OFFSET: usize = 48;
const INDEX_ENTRY_BYTES: usize = 37;

#[derive(Debug)]
struct File(Vec<u8>);

impl SegmentFile for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.0.get(offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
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
        for (index, read) in reads.iter().enumerate() {
            let mut buffer = vec![0; read.length];
            let result = read.file.read_at(read.offset, &mut buffer);
            visit(index, result.map(|()| &buffer[..]));
        }
    }
}

fn create_layout() -> Layout {
    Layout::new(Partitioning::new(1).unwrap(), 0, 1).unwrap()
}

/// Returns sorted keys. The segment has the first [`RECORD_COUNT`] of the unsorted ones.
fn list_keys(count: u8) -> Vec<Key> {
    let mut keys = Vec::from_iter((0..count).map(|index| Hash::digest(&[index])));
    keys.sort();
    keys
}

fn encode_intact_segment() -> Vec<u8> {
    let pack_record = |key: Key| [&key.0[..], &[8], &key.0[..8]].concat();
    let records = Vec::from_iter(list_keys(RECORD_COUNT).into_iter().flat_map(pack_record));
    let segments = encode_segments(create_layout().get_partition_range(), 0, &records, LIMITS);
    segments.unwrap()[0].bytes.to_vec()
}

/// Recomputes the checksums, so that a mutation reaches the decoders behind them.
fn repair_checksums(bytes: &mut [u8]) {
    let (header, body) = bytes.split_at_mut(SegmentHeader::LENGTH);
    let bucket_count = u32::from_le_bytes(*header[BUCKET_COUNT_OFFSET..].first_chunk().unwrap());
    let (index, records) = body.split_at(body.len().min(bucket_count as usize * INDEX_ENTRY_BYTES));
    let checksums = [index, records].map(|part| crc32fast::hash(part).to_le_bytes());
    header[CHECKSUMS_OFFSET..][..8].copy_from_slice(checksums.as_flattened());
    let (fields, checksum) = header.split_at_mut(SegmentHeader::LENGTH - 4);
    checksum.copy_from_slice(&crc32fast::hash(fields).to_le_bytes());
}

fn open_store(bytes: &[u8], memory_limit: u64) -> Result<Store, StoreError> {
    let segment = StoredSegment {
        header: decode_segment(bytes)?.0,
        file: Arc::new(File(bytes.to_vec())),
    };
    StoreLoader::new(
        create_layout(),
        Arc::new(Reader),
        memory_limit,
        vec![segment],
    )?
    .finish(StateVersion::default())
}

/// Each three bytes of `mutations` are an offset in an intact segment and its new byte. A store with
/// the intact root must give the intact values or an error. Returns whether a store had that root.
pub fn check_segment(mutations: &[u8]) -> bool {
    let (intact_bytes, version) = (encode_intact_segment(), StateVersion::default());
    let intact = open_store(&intact_bytes, PAGED_LIMIT_BYTES).unwrap();
    assert!(!intact.is_resident());
    let mut bytes = intact_bytes.clone();
    for &[low, high, byte] in mutations.as_chunks().0 {
        bytes[usize::from(u16::from_le_bytes([low, high])) % intact_bytes.len()] = byte;
    }
    repair_checksums(&mut bytes);
    let (range, mut is_accepted) = (create_layout().get_partition_range(), false);
    for memory_limit in [PAGED_LIMIT_BYTES, u64::MAX] {
        let Ok(store) = open_store(&bytes, memory_limit) else {
            continue;
        };
        if store.compute_root(version).ok() != intact.compute_root(version).ok() {
            continue;
        }
        is_accepted = true;
        for key in list_keys(RECORD_COUNT + 20) {
            if let Ok(values) = store.read(version, &[key]) {
                assert_eq!(values, intact.read(version, &[key]).unwrap());
            }
        }
        if let Ok(merge) = store.prepare_merge(version, range, LIMITS) {
            assert_eq!(merge.segments()[0].bytes, intact_bytes);
        }
    }
    is_accepted
}
