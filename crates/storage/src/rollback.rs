//! Undoing committed blocks, for a recovery whose history starts below the watermark.
//! See `journal/k24-recover-undoes-commits.md`.
//!
//! The replica is the source of its own [replacement](crate::replacement), which ends at the lower
//! height and belongs to the new history. The old history thus never sees a disk without those blocks.

use kiroa_trie::{Store, decode_segment, encode_segments};
use kiroa_types::{HistoryId, StateVersion};

use crate::{
    AcceptOutcome, RangeRecords, Storage, StorageError, TransferPiece, TransferReceiver,
    TransferRequest, checkpoint::Checkpoint, error::Result, snapshot::Rebuild,
};

fn write_piece(receiver: &mut TransferReceiver, piece: TransferPiece) -> Result<()> {
    let request = receiver.next_request();
    match receiver.accept(piece)? {
        AcceptOutcome::Accepted => Ok(()),
        _ => Err(StorageError::InvalidTransfer(format!(
            "the stored files do not answer {request:?}"
        ))),
    }
}

impl Storage {
    /// Writes a replacement with the state at the committed `version`, in the history `history_id`.
    /// Every later block must be retained. `store` is as for [`Self::step_checkpoint`].
    pub fn prepare_rollback(
        &self,
        store: &Store,
        version: StateVersion,
        history_id: HistoryId,
    ) -> Result<TransferReceiver> {
        self.discard_replacement()?;
        let mut receiver = self.open_replacement()?;
        receiver.install_history(history_id)?;
        while let Some(request) = receiver.next_request()
            && !matches!(request, TransferRequest::Segments { .. })
        {
            let mut piece = self.serve(store, &request)?;
            if let TransferPiece::Headers {
                committed_height,
                headers,
                ..
            } = &mut piece
            {
                *committed_height = version.height;
                headers.retain(|header| header.get_height() <= version.height);
            }
            write_piece(&mut receiver, piece)?;
        }
        self.view_stored_checkpoint(|checkpoint| {
            self.write_rebuilt_segments(checkpoint, version, &mut receiver)
        })?;
        Ok(receiver)
    }

    /// Brings each segment of `checkpoint` to `version`, and passes it to `receiver`.
    fn write_rebuilt_segments(
        &self,
        checkpoint: &Checkpoint,
        version: StateVersion,
        receiver: &mut TransferReceiver,
    ) -> Result<()> {
        let read_write_set = |height: u64| {
            let record = self.read_blocks(height..height + 1, 0)?.pop();
            record.map(|it| it.write_set).ok_or_else(|| {
                StorageError::InvalidTransfer(format!(
                    "the block of height {height} is not retained"
                ))
            })
        };
        let segments = checkpoint.segments.iter().map(|entry| {
            Ok(RangeRecords {
                range: entry.range,
                height: entry.height,
                records: decode_segment(&self.read_segment(entry)?.bytes)?.1.to_vec(),
            })
        });
        let rebuild = Rebuild {
            layout: checkpoint.create_layout(&self.context.identity)?,
            version,
            read_write_set,
            should_check_values: false,
        };
        let (mut ranges, limits) = (
            checkpoint.iter_ranges(),
            self.options().get_segment_limits(),
        );
        let mut write_records = |records: &[u8]| {
            let range = ranges.next().expect("a rebuild yields each segment once");
            let segments = encode_segments(range, version.height, records, limits)?;
            let piece = TransferPiece::Segments {
                first_prefix: range.first,
                lowest_height: version.height,
                segments: segments.into_iter().map(|it| it.bytes).collect(),
            };
            write_piece(receiver, piece)
        };
        rebuild
            .write_records(segments, &mut write_records)
            .map(drop)
    }
}
