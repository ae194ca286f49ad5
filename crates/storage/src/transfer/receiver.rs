//! The receiving side of a transfer.

use bytes::Bytes;
use kiroa_trie::{EncodedSegment, decode_segment};
use kiroa_types::{HistoryId, MembershipRecord, StateVersion};

use super::{TransferCursor, TransferPiece, TransferRequest};
use crate::{
    BlockRecord, CommittedHeader, LogEntry, RECOVERED_HEADER_COUNT, Recovered, StorageError,
    checkpoint::{Checkpoint, is_contiguous},
    error::Result,
    headers::HeaderFile,
    log::{LogWriter, Salvage, parse_segment_name, scan_log},
    manifest::Manifest,
    recovery::recover,
    sealed::SealedFile,
    startup::{is_data_file, remove_bootstrap_files},
    storage::Context,
};

/// Number of blocks that are copied beyond those needed for replay, whatever the retention options.
const MIN_HISTORY_BLOCK_COUNT: u64 = 2 * RECOVERED_HEADER_COUNT;

const CLOSE_CAUSE: &str = "the transfer has failed or finished";

/// The result of [`TransferReceiver::accept`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AcceptOutcome {
    /// The transfer advanced.
    Accepted,
    /// The piece is a duplicate, is invalid, or comes from a source that lacks the data so far.
    /// Repeat the request after a delay, or to another replica.
    Ignored,
    /// The source no longer retains a needed block, or the received segments are damaged. The
    /// segments are requested again, and the headers too if the source has other ones.
    Restarted,
}

/// A replica without state. Send [`Self::next_request`] to a peer and pass the answer to
/// [`Self::accept`] until there is no request left; then call [`Self::finish`]. Everything
/// that is accepted survives a crash.
pub struct TransferReceiver {
    context: Context,
    manifest: Manifest,
    last_header: Option<CommittedHeader>,
    phase: Phase,
}

enum Phase {
    Headers,
    /// Segments and blocks, interleaved.
    State(Box<StatePhase>),
    /// After a failed write, or after `finish`.
    Closed,
}

struct StatePhase {
    writer: LogWriter,
    cursor: TransferCursor,
    /// The highest version whose header is stored, in the header file or in the log.
    last_version: StateVersion,
}

impl std::fmt::Debug for TransferReceiver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "TransferReceiver({:?})", self.next_request())
    }
}

impl TransferReceiver {
    /// Continues the transfer that the incomplete `manifest` describes, in the history `history_id`.
    /// Of a transfer in another history, only the promised epoch stays.
    pub(crate) fn resume(
        context: Context,
        mut manifest: Manifest,
        history_id: HistoryId,
    ) -> Result<Self> {
        if manifest.history_id != Some(history_id) {
            manifest = Manifest {
                promised_epoch: manifest.promised_epoch,
                history_id: Some(history_id),
                ..Manifest::default()
            };
        }
        manifest.owner = Some(context.identity);
        manifest.rules = Some(context.rules.clone());
        if context.directory.contains_file(Manifest::NAME)? {
            manifest.update_in(&context.directory)?;
        }
        let mut receiver = Self {
            context,
            manifest,
            last_header: None,
            phase: Phase::Headers,
        };
        let directory = &receiver.context.directory;
        let base_height = receiver.context.get_base_height();
        let header_end = receiver.get_header_end();
        if header_end == base_height {
            directory.remove_files(is_data_file)?;
            return Ok(receiver);
        }
        let file = HeaderFile::new(directory, base_height);
        receiver.last_header = file.read_headers(header_end - 1..header_end)?.pop();
        match receiver.resume_state_phase() {
            Err(error) if error.is_unreadable() => drop(receiver.restart_segments()?),
            result => result?,
        }
        Ok(receiver)
    }

    /// Continues after the stored blocks and segments, if there are any.
    fn resume_state_phase(&mut self) -> Result<()> {
        let Context {
            directory, options, ..
        } = &self.context;
        let Some(last_header) = self.last_header else {
            return Ok(());
        };
        let partition = self.context.get_partition_range();
        if !is_contiguous(
            partition,
            partition.first,
            self.manifest.checkpoint.iter_ranges(),
        ) {
            return Err(directory.report_damage("the manifest's segments have a gap"));
        }
        for entry in &self.manifest.checkpoint.segments {
            entry.open_file(directory)?;
        }
        let (index, tail) = scan_log(directory, options, &self.manifest, last_header)?;
        let heights = index.get_block_heights();
        if !heights.is_empty() || !self.manifest.checkpoint.segments.is_empty() {
            let writer = tail.repair(directory, options, &Salvage::load_from(directory)?, false)?;
            self.enter_state_phase(writer, heights.end, index.get_committed().header.version);
        }
        Ok(())
    }

    /// Returns the durably promised epoch; 0 on a new disk.
    pub fn get_promised_epoch(&self) -> u64 {
        self.manifest.promised_epoch
    }

    /// Returns the last stored header. The transferred state will be at least as recent.
    pub fn get_last_header(&self) -> Option<CommittedHeader> {
        self.last_header
    }

    /// Returns the version of the received state once [`Self::finish`] is next.
    pub fn get_final_version(&self) -> Option<StateVersion> {
        match &self.phase {
            Phase::State(phase) if self.next_request().is_none() => Some(phase.last_version),
            _ => None,
        }
    }

    /// Durably raises the promised epoch to `epoch`. After an error the receiver is closed.
    pub fn promise_epoch(&mut self, epoch: u64) -> Result<()> {
        if matches!(self.phase, Phase::Closed) {
            return Err(self.context.report_closed(CLOSE_CAUSE));
        }
        self.manifest.promised_epoch = self.manifest.promised_epoch.max(epoch);
        let result = self.manifest.write_to(&self.context.directory);
        result.inspect_err(|_| self.phase = Phase::Closed)
    }

    /// Returns the history of the state that is being received.
    pub fn get_history_id(&self) -> HistoryId {
        self.manifest
            .history_id
            .expect("`resume` sets the history id")
    }

    /// Discards everything that was received, so as to receive a state of the history `history_id`.
    /// After an error the receiver is closed.
    pub fn install_history(&mut self, history_id: HistoryId) -> Result<()> {
        self.context.check_history(history_id)?;
        self.manifest.history_id = Some(history_id);
        self.restart_transfer().map(drop)
    }

    /// Sets the membership record that [`Self::finish`] stores.
    pub(crate) fn set_record(&mut self, record: Option<MembershipRecord>) {
        self.manifest.record = record;
    }

    /// Returns the number of segment bytes received so far.
    pub fn count_received_bytes(&self) -> u64 {
        self.manifest.checkpoint.count_bytes()
    }

    /// Returns the position among the segments and blocks; `None` while headers are missing.
    pub fn get_cursor(&self) -> Option<TransferCursor> {
        match &self.phase {
            Phase::State(phase) => Some(phase.cursor),
            Phase::Headers | Phase::Closed => None,
        }
    }

    /// Returns the request to send; `None` if [`Self::finish`] is next. Does not block.
    pub fn next_request(&self) -> Option<TransferRequest> {
        match &self.phase {
            Phase::Headers => Some(TransferRequest::Headers {
                first_height: self.get_header_end(),
            }),
            _ => self.get_cursor()?.next_request(),
        }
    }

    /// Writes `piece` if it answers the current request. An error is a disk failure, after which
    /// the receiver is closed.
    pub fn accept(&mut self, piece: TransferPiece) -> Result<AcceptOutcome> {
        if matches!(self.phase, Phase::Closed) {
            return Err(self.context.report_closed(CLOSE_CAUSE));
        }
        let next_cursor = (self.get_cursor()).and_then(|cursor| cursor.advance_over(&piece));
        let result = match piece {
            TransferPiece::Headers {
                first_height,
                committed_height,
                headers,
            } if self.next_request() == Some(TransferRequest::Headers { first_height }) => {
                self.accept_headers(committed_height, &headers)
            }
            TransferPiece::Segments { segments, .. } if next_cursor.is_some() => {
                self.accept_segments(segments)
            }
            TransferPiece::Blocks {
                first_height,
                retained_height,
                blocks,
            } => self.accept_blocks(first_height, retained_height, blocks),
            _ => Ok(AcceptOutcome::Ignored),
        };
        if let (Ok(AcceptOutcome::Accepted), Phase::State(phase), Some(cursor)) =
            (&result, &mut self.phase, next_cursor)
        {
            phase.cursor = cursor;
        }
        result.inspect_err(|_| self.phase = Phase::Closed)
    }

    /// Loads the received state, verifies it against the root in the last received header, and
    /// makes it the directory's state. On [`StorageError::InvalidTransfer`] the receiver has
    /// discarded everything and has requests again.
    pub fn finish(&mut self) -> Result<Recovered> {
        if let Some(request) = self.next_request() {
            let reason = format!("{request:?} is not answered yet");
            return Err(StorageError::InvalidTransfer(reason));
        }
        let Phase::State(mut phase) = std::mem::replace(&mut self.phase, Phase::Closed) else {
            return Err(self.context.report_closed(CLOSE_CAUSE));
        };
        phase.writer.sync_frames()?;
        // A replacement keeps the old record, and a load under a sole voter's requires the extent.
        if (self.manifest.record.as_ref()).is_some_and(|it| self.context.is_sole_voter(it)) {
            phase.writer.write_extent()?;
        }
        let manifest = Manifest {
            is_complete: true,
            log_synced_end: phase.writer.get_end(),
            ..self.manifest.clone()
        };
        match recover(&self.context, manifest, None) {
            Err(error) if error.is_unreadable() => {
                self.restart_headers()?;
                Err(StorageError::InvalidTransfer(error.to_string()))
            }
            result => result,
        }
    }

    /// Discards everything that was received. After an error the receiver is closed.
    pub fn restart_transfer(&mut self) -> Result<AcceptOutcome> {
        if matches!(self.phase, Phase::Closed) {
            return Err(self.context.report_closed(CLOSE_CAUSE));
        }
        (self.restart_headers()).inspect_err(|_| self.phase = Phase::Closed)
    }

    fn get_header_end(&self) -> u64 {
        let base_height = self.context.get_base_height();
        base_height.saturating_add(self.manifest.header_count)
    }

    fn accept_headers(
        &mut self,
        committed_height: u64,
        headers: &[CommittedHeader],
    ) -> Result<AcceptOutcome> {
        let directory = &self.context.directory;
        let is_continuation = match (&self.last_header, headers.first()) {
            // The stored headers came from a peer with another chain, after a fault beyond the model.
            (Some(last), Some(first))
                if first.get_height() == self.get_header_end() && !first.is_child_of(last) =>
            {
                return self.restart_headers();
            }
            (Some(last), Some(first)) => first.is_child_of(last),
            (None, Some(first)) => first.header == self.context.identity.base,
            (Some(last), None) => committed_height <= last.get_height(),
            (None, None) => false,
        };
        if !is_continuation || !headers.windows(2).all(|pair| pair[1].is_child_of(&pair[0])) {
            return Ok(AcceptOutcome::Ignored);
        }
        if self.last_header.is_none() {
            // Data files without a manifest would open as damage.
            self.manifest.write_to(directory)?;
            remove_bootstrap_files(directory)?;
        }
        HeaderFile::new(directory, self.context.get_base_height()).write_headers(headers)?;
        directory.sync_entries()?;
        self.manifest.header_count += headers.len() as u64;
        self.manifest.write_to(directory)?;
        self.last_header = headers.last().copied().or(self.last_header);
        if self.get_header_end() > committed_height {
            self.create_log()?;
        }
        Ok(AcceptOutcome::Accepted)
    }

    /// Replaces the log with an empty one that begins as far below the last stored header as this
    /// replica would retain blocks, so that replacing every replica in turn keeps the history.
    fn create_log(&mut self) -> Result<()> {
        let Context {
            directory, options, ..
        } = &self.context;
        // The manifest must not name a later start than that of the new log.
        if std::mem::take(&mut self.manifest.log_start) > 0 {
            self.manifest.write_to(directory)?;
        }
        directory
            .remove_files(|name| name == Salvage::NAME || parse_segment_name(name).is_some())?;
        let writer = LogWriter::create(directory, options)?;
        let history_count = match options.retained_duration.is_zero() {
            true => options.retained_block_count.max(MIN_HISTORY_BLOCK_COUNT),
            false => u64::MAX,
        };
        let history_height = self.get_header_end().saturating_sub(history_count);
        let first_height = history_height.max(self.context.get_base_height() + 1);
        let last_header = self
            .last_header
            .map_or(self.context.identity.base, |last| last.header);
        self.enter_state_phase(writer, first_height, last_header.version);
        Ok(())
    }

    fn enter_state_phase(
        &mut self,
        writer: LogWriter,
        next_height: u64,
        last_version: StateVersion,
    ) {
        let checkpoint = &self.manifest.checkpoint;
        let (_, highest_height) = checkpoint.get_height_bounds();
        let cursor = TransferCursor {
            partition: self.context.get_partition_range(),
            last_range: checkpoint.iter_ranges().next_back(),
            next_height,
            last_height: highest_height.max(self.get_header_end() - 1),
        };
        self.phase = Phase::State(
            StatePhase {
                writer,
                cursor,
                last_version,
            }
            .into(),
        );
    }

    /// Stores the segment `files`, whose ranges continue the stored ones.
    fn accept_segments(&mut self, files: Vec<Bytes>) -> Result<AcceptOutcome> {
        let Context {
            directory, options, ..
        } = &self.context;
        // The log may have no block up to the last stored header, so it cannot advance an older segment.
        let heights = self.get_header_end() - 1..u64::MAX;
        let check_file = |bytes: Bytes| {
            let (header, _) = decode_segment(&bytes).ok()?;
            let is_valid =
                heights.contains(&header.height()) && header.count_bytes() == bytes.len();
            is_valid.then_some(EncodedSegment { header, bytes })
        };
        let segments: Option<Vec<_>> = files.into_iter().map(check_file).collect();
        let (Some(segments), Phase::State(phase)) = (segments, &self.phase) else {
            return Ok(AcceptOutcome::Ignored);
        };
        let (checkpoint, log_position) = (&mut self.manifest.checkpoint, phase.writer.get_end());
        checkpoint.write_segments(
            directory,
            &segments,
            log_position,
            options.checkpoint_sync_bytes,
        )?;
        directory.sync_entries()?;
        self.manifest.write_to(directory)?;
        Ok(AcceptOutcome::Accepted)
    }

    fn accept_blocks(
        &mut self,
        first_height: u64,
        retained_height: u64,
        blocks: Vec<(BlockRecord, CommittedHeader)>,
    ) -> Result<AcceptOutcome> {
        let needed_height = self.get_header_end();
        let Phase::State(phase) = &mut self.phase else {
            return Ok(AcceptOutcome::Ignored);
        };
        let heights = first_height..=phase.cursor.last_height;
        if first_height != phase.cursor.next_height || heights.is_empty() {
            return Ok(AcceptOutcome::Ignored);
        }
        if blocks.is_empty() && retained_height > first_height {
            if retained_height > needed_height {
                return self.restart_segments();
            }
            // Only history is unavailable. The log must have no gap, so it begins again.
            if let Some(last_header) = self.last_header {
                salvage_log(
                    &self.context,
                    &mut self.manifest,
                    &mut phase.writer,
                    last_header,
                )?;
            }
            // A source that has not answered may retain them.
            if self.context.directory_version >= Salvage::OMITTED_HEIGHTS_DIRECTORY_VERSION {
                let mut salvage = Salvage::load_from(&self.context.directory)?;
                salvage.add_omitted_heights(first_height..retained_height);
                salvage.write_to(&self.context.directory)?;
            }
            phase.cursor.next_height = retained_height;
            return Ok(AcceptOutcome::Accepted);
        }
        let valid_blocks = blocks
            .iter()
            .zip(heights)
            .filter(|((record, header), height)| {
                record.version.height == *height && record.version == header.header.version
            });
        if blocks.is_empty() || valid_blocks.count() < blocks.len() {
            return Ok(AcceptOutcome::Ignored);
        }
        let versions = blocks.iter().map(|(record, _)| record.version);
        phase.last_version = versions.fold(phase.last_version, Ord::max);
        let create_entries = |(record, header)| [LogEntry::Block(record), LogEntry::Commit(header)];
        let entries: Vec<_> = blocks.into_iter().flat_map(create_entries).collect();
        phase.writer.write_frame(&entries)?;
        phase.writer.sync_frames()?;
        Ok(AcceptOutcome::Accepted)
    }

    fn restart_headers(&mut self) -> Result<AcceptOutcome> {
        (self.manifest.header_count, self.last_header) = (0, None);
        let outcome = self.restart_segments()?;
        self.context.directory.remove_files(is_data_file)?;
        Ok(outcome)
    }

    fn restart_segments(&mut self) -> Result<AcceptOutcome> {
        self.manifest.checkpoint = Checkpoint::default();
        self.manifest.write_to(&self.context.directory)?;
        (self.manifest.checkpoint).remove_unlisted_files(&self.context.directory)?;
        self.phase = Phase::Headers;
        Ok(AcceptOutcome::Restarted)
    }
}

/// Moves the start of the log to its end, and lists the blocks before it as a repair does.
fn salvage_log(
    context @ Context {
        directory, options, ..
    }: &Context,
    manifest: &mut Manifest,
    writer: &mut LogWriter,
    last_header: CommittedHeader,
) -> Result<()> {
    if writer.get_end() == manifest.log_start {
        return Ok(());
    }
    let (index, _) = scan_log(directory, options, manifest, last_header)?;
    let header_file = HeaderFile::new(directory, context.get_base_height());
    let salvage =
        Salvage::load_from(directory)?.add_blocks(&index, u64::MAX, directory, &header_file)?;
    salvage.write_to(directory)?;
    // A crash may have followed the rotation of an earlier call.
    if writer.get_current_segment() < writer.get_end() {
        writer.rotate_segment()?;
    }
    manifest.log_start = writer.get_end();
    writer.abandon_segments(manifest.log_start);
    manifest.write_to(directory)
}
