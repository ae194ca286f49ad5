//! The sending side of a transfer.

use bytes::Bytes;
use kiroa_trie::{
    EncodedSegment, SegmentLimits, SegmentRange, Store, StoreError, decode_records, decode_segment,
    encode_segments,
};
use kiroa_types::{Key, StateVersion};

use super::{TransferPiece, TransferRequest};
use crate::{
    Storage, StorageError,
    checkpoint::{Checkpoint, SegmentEntry},
    error::Result,
    range_replay::{read_stored_copies, replay_range},
    recovery::REPLAY_BATCH_BYTES,
    storage::Context,
};

/// A request for a range of more stored bytes is refused. A receiver asks for one segment.
const MAX_RANGE_BYTES: u64 = 64 << 20;

/// Returns the part of `segment` from `first_prefix` on, as segments within `limits`.
fn cut_segment(
    segment: &EncodedSegment,
    first_prefix: u64,
    limits: SegmentLimits,
) -> Result<Vec<Bytes>, StoreError> {
    let (range, height) = (segment.header.range(), segment.header.height());
    if range.first >= first_prefix
        && segment.header.count_record_bytes() <= limits.max_segment_bytes
    {
        return Ok(vec![segment.bytes.clone()]);
    }
    let (_, mut records) = decode_segment(&segment.bytes)?;
    let mut take_records = |last_prefix: u64| {
        let lengths = decode_records(records).map_while(|record| {
            let (key, value) = record.ok()?;
            (key.get_prefix() <= last_prefix).then_some(size_of::<Key>() + 1 + value.len())
        });
        records.split_off(..lengths.sum::<usize>()).unwrap_or(&[])
    };
    let mut next_prefix = Some(first_prefix.max(range.first));
    if first_prefix > range.first {
        take_records(first_prefix - 1);
    }
    let mut parts = Vec::new();
    while let Some(first) = next_prefix.filter(|&prefix| prefix <= range.last()) {
        let depth = range.depth.max(u64::BITS - first.trailing_zeros());
        let part = SegmentRange { first, depth };
        if !part.is_valid() {
            return Err(StoreError::InvalidRange(part));
        }
        let segments = encode_segments(part, height, take_records(part.last()), limits)?;
        parts.extend(segments.into_iter().map(|segment| segment.bytes));
        next_prefix = part.last().checked_add(1);
    }
    Ok(parts)
}

impl Context {
    /// Returns whether a peer may ask for the records of `range`.
    pub(crate) fn is_servable(&self, checkpoint: &Checkpoint, range: SegmentRange) -> bool {
        range.is_valid() && self.get_partition_range().covers(range) && {
            let later_entries = checkpoint.list_overlapping(range).iter().skip(1);
            later_entries.map(|entry| entry.byte_count).sum::<u64>() <= MAX_RANGE_BYTES
        }
    }
}

impl Storage {
    /// Answers a peer's `request`, whatever its values. `store` is as for [`Self::step_checkpoint`].
    pub fn serve(&self, store: &Store, request: &TransferRequest) -> Result<TransferPiece> {
        let result = self.build_piece(store, request);
        if let Err(StorageError::Store(StoreError::Unreadable { range, reason })) = &result {
            self.report_unreadable(*range, reason);
        }
        result
    }

    fn build_piece(&self, store: &Store, request: &TransferRequest) -> Result<TransferPiece> {
        let committed = self.get_committed().header.version;
        Ok(match *request {
            TransferRequest::Rules { height } => {
                let is_logged = height <= committed.height || height < self.get_block_heights().end;
                TransferPiece::Rules(is_logged.then(|| self.rules().truncate_above(height)))
            }
            TransferRequest::Headers { first_height } => TransferPiece::Headers {
                first_height,
                committed_height: committed.height,
                headers: self.read_headers(first_height..u64::MAX)?,
            },
            TransferRequest::SegmentsUpTo {
                first_prefix,
                max_height,
            } if committed.height > max_height => {
                self.read_stored_piece(first_prefix, max_height)?
            }
            TransferRequest::Segments { first_prefix }
            | TransferRequest::SegmentsUpTo { first_prefix, .. } => {
                self.hold_log(committed.height.saturating_add(1));
                let limits = self.context.options.get_segment_limits();
                let merge_range = |range| {
                    let merge = self.run_export(store, committed, |version| {
                        store.prepare_merge(version, range, limits)
                    })?;
                    Ok(merge.segments().to_vec())
                };
                let checkpoint = self.get_checkpoint();
                let merges = (checkpoint.list_from(first_prefix).iter())
                    .flat_map(|entry| store.iter_merge_ranges(entry.range, limits))
                    .filter(|range| range.last() >= first_prefix)
                    .map(merge_range);
                self.collect_segments(first_prefix, committed.height, merges)?
            }
            TransferRequest::LoggedBlock { height } => {
                let mut records = self.read_blocks(height..height.saturating_add(1), 0)?;
                TransferPiece::LoggedBlock(records.pop().map(Box::new))
            }
            TransferRequest::Blocks {
                first_height,
                last_height,
                should_hold_log,
            } => {
                if should_hold_log {
                    self.hold_log(first_height.max(self.get_block_heights().start));
                }
                let end = last_height.min(committed.height).saturating_add(1);
                let records = self.read_blocks(first_height..end, self.options().step_bytes)?;
                let headers =
                    self.read_headers(first_height..first_height + records.len() as u64)?;
                TransferPiece::Blocks {
                    first_height,
                    retained_height: self.find_retained_height(first_height),
                    blocks: records.into_iter().zip(headers).collect(),
                }
            }
            TransferRequest::Range { range, version } => TransferPiece::Range {
                range,
                version,
                records: self.export_range(store, range, version)?,
            },
        })
    }

    /// Reads segment files, unless the caller could not bring them to `max_height`.
    fn read_stored_piece(&self, first_prefix: u64, max_height: u64) -> Result<TransferPiece> {
        self.view_stored_checkpoint(|checkpoint| {
            let (lowest_height, highest_height) = checkpoint.get_height_bounds();
            let can_undo = self.find_retained_height(max_height) <= max_height + 1;
            let entries = match can_undo || highest_height <= max_height {
                true => checkpoint.list_from(first_prefix),
                false => &[],
            };
            let read_segment = |entry: &SegmentEntry| Ok(vec![self.read_segment(entry)?]);
            self.collect_segments(
                first_prefix,
                lowest_height,
                entries.iter().map(read_segment),
            )
        })
    }

    /// Returns a piece with what `load_segments` gives for the first `entries`, from `first_prefix` on.
    fn collect_segments(
        &self,
        first_prefix: u64,
        lowest_height: u64,
        loads: impl Iterator<Item = Result<Vec<EncodedSegment>>>,
    ) -> Result<TransferPiece> {
        let options = &self.context.options;
        let (mut segments, mut byte_count) = (Vec::new(), 0);
        'entries: for loaded in loads {
            let mut loaded = loaded?;
            loaded.retain(|segment| segment.header.range().last() >= first_prefix);
            for segment in &loaded {
                let parts = match cut_segment(segment, first_prefix, options.get_piece_limits()) {
                    // No segment can begin at the requested prefix.
                    Err(StoreError::InvalidRange(_)) => break 'entries,
                    parts => parts?,
                };
                for part in parts {
                    byte_count += part.len();
                    segments.push(part);
                    if byte_count >= options.step_bytes {
                        break 'entries;
                    }
                }
            }
        }
        Ok(TransferPiece::Segments {
            first_prefix,
            lowest_height,
            segments,
        })
    }

    /// Returns the packed records of `range`; `None` if it is invalid, or neither `store` nor the files
    /// have `version`.
    fn export_range(
        &self,
        store: &Store,
        range: SegmentRange,
        version: StateVersion,
    ) -> Result<Option<Bytes>> {
        let checkpoint = self.get_checkpoint();
        if !self.context.is_servable(&checkpoint, range) {
            return Ok(None);
        }
        let mut records = Vec::new();
        for entry in checkpoint.list_overlapping(range) {
            let part = std::cmp::max_by_key(range, entry.range, |range| range.depth);
            let result = store.export_range(version, part).or_else(|error| {
                let StoreError::Unreadable { range, reason } = &error else {
                    return Err(error);
                };
                // The damage may be in other buckets than the peer's.
                self.report_unreadable(*range, reason);
                store.export_intact_range(version, part)
            });
            match result {
                Err(StoreError::UnknownVersion(_)) => {
                    return self.replay_stored_range(range, version);
                }
                result => records.extend_from_slice(&result?),
            }
        }
        Ok(Some(records.into()))
    }

    /// Returns the records of `range` at the committed `version`, if the files and the log lead to it. A
    /// peer that repairs its files at a start needs such a version, which the store may have pruned.
    fn replay_stored_range(
        &self,
        range: SegmentRange,
        version: StateVersion,
    ) -> Result<Option<Bytes>> {
        let (context, height) = (&self.context, version.height);
        if (self.read_header(height)?).is_none_or(|own| own.header.version != version) {
            return Ok(None);
        }
        let copies = self.view_stored_checkpoint(|checkpoint| {
            let copies = read_stored_copies(context, checkpoint, range, height);
            let entries = checkpoint.list_overlapping(range).iter();
            for entry in entries.filter(|entry| copies.is_none() && entry.height <= height) {
                self.read_segment(entry)?;
            }
            Ok(copies)
        })?;
        let read_blocks = |heights| self.read_blocks(heights, REPLAY_BATCH_BYTES);
        copies.map_or(Ok(None), |copies| {
            replay_range(context, range, &copies, height, &read_blocks)
        })
    }
}
