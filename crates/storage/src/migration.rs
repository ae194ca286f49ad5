//! Reading directory formats 1 to 3.
//!
//! They have a log epoch in place of a membership record. It is decoded as a record without voters,
//! which [`complete_record`] replaces. See `journal/history-and-record-on-disk.md`. Their records are
//! in one of two checkpoint files, which [`LegacyCheckpoint::convert_segments`] divides.

use bytes::Bytes;
use kiroa_types::{BuildId, Hash, MembershipRecord, StateVersion, VoterSet};
use serde::Deserialize;

use crate::{
    BlockRecord, LogEntry, StorageError,
    base_state::{RangeRecords, write_checkpoint},
    checkpoint::Checkpoint,
    directory::Directory,
    error::Result,
    log::LogIndex,
    manifest::Manifest,
    storage::Context,
};

/// Format 3 gave a log segment a second name, which continues with the position of a synced block.
const LINK_PREFIX: &str = "link-";

pub(crate) const CHECKPOINT_FILE_NAMES: [&str; 2] = ["checkpoint-0", "checkpoint-1"];

/// The table of contents of a checkpoint file, which is its segments' records concatenated.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub(crate) struct LegacyCheckpoint {
    is_second_file: bool,
    log_position: u64,
    segment_count: usize,
    segments: Vec<LegacySegment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
struct LegacySegment {
    height: u64,
    end_offset: u64,
    checksum: u32,
}

impl LegacyCheckpoint {
    /// Durably writes each segment to a file of its own, at its own height, so that the log still
    /// applies. Earlier releases ignore those files.
    pub(crate) fn convert_segments(&self, context: &Context) -> Result<Checkpoint> {
        let directory = &context.directory;
        let layout = context.identity.create_layout(self.segment_count);
        if layout.is_err() || self.segments.len() != self.segment_count {
            return Err(directory.report_damage("the manifest lacks segments"));
        }
        let file = directory.open_file(CHECKPOINT_FILE_NAMES[usize::from(self.is_second_file)])?;
        let (partition, mut offset) = (context.get_partition_range(), 0);
        let ranges = self.segments.iter().enumerate().map(|(index, segment)| {
            let records = file.read_range(offset, segment.end_offset.saturating_sub(offset))?;
            if crc32fast::hash(&records) != segment.checksum {
                return Err(file.report_damage(format!("segment {index} has a wrong checksum")));
            }
            offset = segment.end_offset;
            Ok(RangeRecords {
                range: partition.select_part(self.segment_count.ilog2(), index),
                height: segment.height,
                records,
            })
        });
        let mut checkpoint = match write_checkpoint(directory, &context.options, ranges, false) {
            Err(StorageError::Store(error)) => return Err(file.report_damage(error)),
            result => result?,
        };
        for entry in &mut checkpoint.segments {
            entry.log_position = self.log_position;
        }
        directory.sync_entries()?;
        Ok(checkpoint)
    }
}

/// A [`Manifest`] of version 1. In version 2 its owner follows.
#[derive(Deserialize)]
struct ManifestV1 {
    is_complete: bool,
    checkpoint: LegacyCheckpoint,
    completed_count: u64,
    header_count: u64,
    log_start: u64,
    log_synced_end: u64,
    promised_epoch: u64,
    log_epoch: u64,
}

/// A [`BlockRecord`] in a frame of version 1.
#[derive(Deserialize)]
struct BlockRecordV1 {
    version: StateVersion,
    base_version: StateVersion,
    block_hash: Hash,
    epoch: u64,
    write_set: Bytes,
    write_set_digest: Hash,
    receipts: Bytes,
}

fn convert_log_epoch(log_epoch: u64) -> MembershipRecord {
    MembershipRecord::new(log_epoch, 0, VoterSet::new([]))
}

/// Decodes the `body` of a manifest of `version` 1 or 2.
pub(crate) fn decode_manifest(version: u32, body: &[u8]) -> postcard::Result<Manifest> {
    let (manifest, rest) = postcard::take_from_bytes::<ManifestV1>(body)?;
    Ok(Manifest {
        is_complete: manifest.is_complete,
        legacy_checkpoint: Some(manifest.checkpoint),
        completed_count: manifest.completed_count,
        header_count: manifest.header_count,
        log_start: manifest.log_start,
        log_synced_end: manifest.log_synced_end,
        promised_epoch: manifest.promised_epoch,
        record: manifest
            .is_complete
            .then(|| convert_log_epoch(manifest.log_epoch)),
        owner: match version {
            1 => None,
            _ => postcard::from_bytes(rest)?,
        },
        ..Manifest::default()
    })
}

/// As [`LogEntry::decode`], for a frame of `version` 1 or 2.
pub(crate) fn decode_entry(version: u32, bytes: &[u8]) -> postcard::Result<(LogEntry, &[u8])> {
    const BLOCK_VARIANT: u8 = 0;
    const LOG_EPOCH_VARIANT: u8 = 3;
    match bytes {
        [BLOCK_VARIANT, rest @ ..] if version == 1 => {
            let (record, rest) = postcard::take_from_bytes::<BlockRecordV1>(rest)?;
            let record = BlockRecord {
                version: record.version,
                base_version: record.base_version,
                block_hash: record.block_hash,
                epoch: record.epoch,
                write_set: record.write_set,
                write_set_digest: record.write_set_digest,
                receipts: record.receipts,
                builds: vec![BuildId::UNKNOWN],
            };
            Ok((LogEntry::Block(record), rest))
        }
        [LOG_EPOCH_VARIANT, rest @ ..] => {
            let (log_epoch, rest) = postcard::take_from_bytes(rest)?;
            Ok((LogEntry::Record(convert_log_epoch(log_epoch)), rest))
        }
        _ => postcard::take_from_bytes(bytes),
    }
}

/// Gives the record of `index` the initial voters, if it was decoded from a log epoch.
pub(crate) fn complete_record(index: &mut LogIndex, context: &Context) {
    let Some(record) = index.record.take_if(|record| record.set.voters.is_empty()) else {
        return;
    };
    // Blocks without a log epoch are a peer's copy that no leader has admitted.
    let is_copy = record.epoch == 0 && index.get_committed().header != context.identity.base;
    index.record = (!is_copy).then(|| MembershipRecord {
        epoch: record.epoch,
        ..context.initial_record.clone()
    });
}

/// Returns whether only earlier formats used the file `name`.
pub(crate) fn is_obsolete_file(name: &str) -> bool {
    matches!(name, "inventory" | "move_count" | "shutdown" | "verified")
        || CHECKPOINT_FILE_NAMES.contains(&name)
        || name.starts_with("released-")
        || name.starts_with(LINK_PREFIX)
}

/// Reports damage if a link names a block that the log, which ends at position `end`, lacks.
pub(crate) fn check_links(directory: &Directory, end: u64) -> Result<()> {
    let parse_position = |name: &str| {
        let (position, _) = name.strip_prefix(LINK_PREFIX)?.split_once('-')?;
        u64::from_str_radix(position, 16).ok()
    };
    let names = directory.list_files()?;
    match names.iter().rfind(|name| parse_position(name) >= Some(end)) {
        Some(name) => Err(directory.report_damage(format!(
            "the log ends at position {end}, but {name} records a later block; rename it to the \
             segment at the end of its name, or move it away to give up the later blocks"
        ))),
        None => Ok(()),
    }
}
