//! Reading segments and blocks from a running cluster, with the calls of an export.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kiroa_client::{ApiError, ClientError};
use kiroa_config::{ClientRole, ClusterConfig};
use kiroa_protocol::api::ClusterStatus;
use kiroa_recovery::{ExportOptions, ExportSource, is_elected};
use kiroa_storage::{
    BlockRecord, CommittedHeader, PieceSource, RangeRecords, SnapshotError, StorageError,
    TransferPiece, TransferRequest,
};
use kiroa_trie::Layout;
use kiroa_types::{Hash, Header, Partitioning, Rules, SubtreeRoot};
use tokio::runtime::Handle;

use crate::{
    BackupError, RunningConfig,
    error::Result,
    log::{KEY_BYTE_COUNT, LogBatch, LogIndex, RootedHeader},
    query_running_config,
};

/// A log object ends with the block that reaches this size.
const LOG_OBJECT_BYTES: usize = 32 << 20;
/// A log object has at most this many blocks, so that its index stays small.
const MAX_OBJECT_BLOCKS: u64 = 1024;
/// A replica holds its log for 60 s after a request.
const HOLD_RENEWAL_INTERVAL: Duration = Duration::from_secs(15);

/// The pause before a silent leader or partition is asked again.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// One partition's blocks that have arrived and are not joined yet.
type BlockQueue = VecDeque<(BlockRecord, CommittedHeader)>;

/// A running cluster, with the partitions that were serving when it was opened.
pub struct ClusterReader {
    pub(crate) directory: PathBuf,
    pub(crate) runtime: Handle,
    source: ExportSource,
    pub(crate) partitioning: Partitioning,
    pub(crate) timeout: Duration,
}

fn join_headers(parts: &[CommittedHeader]) -> Result<RootedHeader> {
    let mut joined = RootedHeader {
        header: parts[0].header,
        roots: parts.iter().map(|part| part.subtree_root).collect(),
    };
    // The children of a split do not know their roots at the heights that they have copied.
    if joined.roots.contains(&SubtreeRoot::UNKNOWN) {
        joined.roots = vec![SubtreeRoot::Internal(joined.header.state_root)];
    }
    if parts.iter().any(|part| part.header != joined.header) || !joined.has_valid_roots() {
        return Err(BackupError::Invalid(format!(
            "the {} partitions do not form one state at height {}",
            parts.len(),
            joined.get_height()
        )));
    }
    Ok(joined)
}

/// Returns each key byte of `partition` with its part of `write_set`. It refuses a change of another key.
fn divide_partition_write_set(
    write_set: &[u8],
    partition: usize,
    partition_count: usize,
) -> Result<Vec<(usize, Vec<u8>)>> {
    let parts = kiroa_trie::divide_write_set(write_set).map_err(StorageError::from)?;
    let (own_parts, other_parts): (Vec<_>, _) = (parts.into_iter().enumerate())
        .partition(|(key_byte, _)| key_byte * partition_count / KEY_BYTE_COUNT == partition);
    match other_parts.iter().find(|(_, part)| !part.is_empty()) {
        None => Ok(own_parts),
        Some((key_byte, _)) => Err(BackupError::Invalid(format!(
            "a write set of partition {partition} of {partition_count} has a key that begins with {key_byte:02x}"
        ))),
    }
}

impl ClusterReader {
    /// Opens a cluster directory or a client's bundle. A call fails once no replica of a partition
    /// has answered usefully for `timeout`.
    pub fn open(runtime: Handle, directory: &Path, timeout: Duration) -> Result<Self> {
        let options = ExportOptions {
            timeout,
            exact_height: None,
            is_loss_accepted: false,
            partitions: Vec::new(),
            report_line: |line| tracing::info!("{line}"),
        };
        let source = ExportSource::open(runtime.clone(), directory, options)?;
        if source.client().role() == ClientRole::Query {
            return Err(BackupError::QueryRole(directory.to_owned()));
        }
        Ok(Self {
            partitioning: source.get_partitioning(),
            source,
            directory: directory.to_owned(),
            runtime,
            timeout,
        })
    }

    /// Opens the directory again, whose partitions may have changed. It refuses another history.
    pub(crate) fn reopen(&mut self) -> Result<()> {
        let reopened = Self::open(self.runtime.clone(), &self.directory, self.timeout)?;
        let [expected, found] = [&*self, &reopened].map(|it| it.source.client().history_id());
        if found != expected {
            return Err(BackupError::Foreign {
                path: self.directory.display().to_string(),
                found,
                origin: "the backup".to_owned(),
                expected,
            });
        }
        *self = reopened;
        Ok(())
    }

    /// Returns the `cluster.toml` of its directory.
    pub fn get_config(&self) -> ClusterConfig {
        self.source.client().get_config()
    }

    /// Returns the result of [`query_running_config`].
    pub fn query_running_config(&self, timeout: Duration) -> Result<RunningConfig> {
        let query = query_running_config(self.source.client(), timeout);
        self.runtime.block_on(query)
    }

    /// Returns the status of a coordinator that has won its election.
    fn query_leader_status(&self) -> Result<ClusterStatus> {
        let (_, status) = self
            .runtime
            .block_on(self.source.client().discover_status())?;
        match is_elected(&status) {
            true => Ok(status),
            false => Err(ClientError::from(status.problem.unwrap_or(ApiError::NotActive)).into()),
        }
    }

    /// Returns the leader's committed header. If the leader has other partitions, as after a split,
    /// it first opens the directory again.
    pub(crate) fn follow_leader(&mut self) -> Result<Header> {
        let status = self.query_leader_status()?;
        let is_current =
            |it: &Self| status.partitions.len() == usize::from(it.partitioning.partition_count());
        if !is_current(self) {
            self.reopen()?;
        }
        match is_current(self) {
            true => Ok(status.committed),
            false => Err(BackupError::NotCovered(format!(
                "the cluster has {} partitions; publish its cluster.toml to {}",
                status.partitions.len(),
                self.directory.display()
            ))),
        }
    }

    /// Returns the header of a recent `height` with up to 256 roots, which are the siblings in the
    /// proofs of as many keys. It is `None` if no leader answers or retains that version.
    pub(crate) fn query_fine_roots(&self, height: u64) -> Option<RootedHeader> {
        let keys = Vec::from_iter((0..=u8::MAX).map(|key_byte| Hash([key_byte; 32])));
        let query = self.source.client().get_records(&keys, Some(height));
        let (header, records) = self.runtime.block_on(query).ok()?;
        // A proof ends early in a range with at most one record.
        let depths = records.iter().map(|record| record.proof.siblings.len());
        let depth = depths
            .min()
            .filter(|&depth| depth > 0)?
            .min(u8::BITS as usize);
        let find_root = |index: usize| {
            let neighbor = &records[(index ^ 1) << (u8::BITS as usize - depth)];
            SubtreeRoot::Internal(neighbor.proof.siblings[depth - 1])
        };
        let roots = (0..1 << depth).map(find_root).collect();
        Some(RootedHeader { header, roots })
    }

    /// Returns the heights that the replicas that answer soon can supply.
    pub(crate) fn query_heights(&self) -> Option<RangeInclusive<u64>> {
        self.source.query_heights(RETRY_INTERVAL)
    }

    /// Returns the retained heights, once a replica of each partition has answered. The replicas may
    /// be about to log the last header.
    pub(crate) fn wait_for_heights(&self) -> Result<RangeInclusive<u64>> {
        let start = Instant::now();
        let leader_height = self
            .query_leader_status()
            .map_or(0, |it| it.committed.version.height);
        loop {
            if let Some(heights) = self.source.query_heights(self.timeout) {
                return Ok(*heights.start()..=leader_height.max(*heights.end()));
            }
            if start.elapsed() >= self.timeout {
                let timeout = self.timeout;
                return Err(BackupError::NotCovered(format!(
                    "a partition has not answered within {timeout:?}"
                )));
            }
            thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Returns whether a partition's replicas answer, and none has the block after `height`.
    pub(crate) fn is_block_dropped(&self, height: u64) -> bool {
        self.source.check_retention(height).is_err()
    }

    fn fetch_piece(
        &self,
        partition: u16,
        request: TransferRequest,
        is_usable: impl Fn(&TransferPiece) -> bool,
    ) -> Result<TransferPiece> {
        let result = self.source.fetch_piece(partition, request, &is_usable);
        Ok(result.map_err(|reason| SnapshotError::Partition { partition, reason })?)
    }

    /// Calls `task` concurrently with each partition and its element of `inputs`.
    fn map_partitions<I: Send, O: Send>(
        inputs: impl Iterator<Item = I>,
        task: impl Fn(u16, I) -> Result<O> + Sync,
    ) -> Result<Vec<O>> {
        thread::scope(|scope| {
            let task = &task;
            let spawn_task = |(partition, input)| scope.spawn(move || task(partition, input));
            let threads = Vec::from_iter((0..).zip(inputs).map(spawn_task));
            let results = threads.into_iter().map(thread::ScopedJoinHandle::join);
            results.map(|it| it.expect("no task panics")).collect()
        })
    }

    /// Fetches the committed header of `height`.
    pub(crate) fn fetch_header(&self, height: u64) -> Result<RootedHeader> {
        let partitions = 0..self.partitioning.partition_count();
        join_headers(&Self::map_partitions(partitions, |partition, _| {
            Ok(kiroa_storage::fetch_header(
                &self.source,
                partition,
                height,
            )?)
        })?)
    }

    /// Fetches at least one of the consecutive committed headers from `first_height` on.
    pub(crate) fn fetch_headers(&self, first_height: u64) -> Result<Vec<Header>> {
        let list_headers = |piece: &TransferPiece| match piece {
            TransferPiece::Headers { headers, .. } => headers.iter().map(|it| it.header).collect(),
            _ => Vec::new(),
        };
        let request = TransferRequest::Headers { first_height };
        let piece = self.fetch_piece(0, request, |piece| {
            let headers: Vec<Header> = list_headers(piece);
            let mut pairs = headers.iter().zip(first_height..=u64::MAX);
            !headers.is_empty() && pairs.all(|(header, height)| header.version.height == height)
        })?;
        Ok(list_headers(&piece))
    }

    /// Fetches the rules of the blocks up to `height`.
    pub(crate) fn fetch_rules(&self, height: u64) -> Result<Rules> {
        Ok(kiroa_storage::fetch_rules(&self.source, 0, height)?)
    }

    /// Fetches consecutive segments from `first_prefix` on, each at `min_height` or above.
    pub(crate) fn fetch_segments(
        &self,
        first_prefix: u64,
        min_height: u64,
    ) -> Result<Vec<RangeRecords>> {
        let mut first_key = Hash::ZERO;
        first_key.0[..8].copy_from_slice(&first_prefix.to_be_bytes());
        let partition = self.partitioning.find_partition(&first_key);
        let layout = Layout::new(self.partitioning, partition, 1).map_err(StorageError::from)?;
        let is_usable = |piece: &TransferPiece| match piece {
            TransferPiece::Segments { segments, .. } => {
                kiroa_storage::decode_headers(layout.get_partition_range(), first_prefix, segments)
                    .is_some_and(|headers| headers.iter().all(|it| it.height() >= min_height))
            }
            _ => false,
        };
        let request = TransferRequest::Segments { first_prefix };
        let TransferPiece::Segments { segments, .. } =
            self.fetch_piece(partition, request, is_usable)?
        else {
            unreachable!("only segments are usable");
        };
        let decode_segment = |bytes: &Bytes| {
            let (header, records) =
                kiroa_trie::decode_segment(bytes).map_err(StorageError::from)?;
            Ok(RangeRecords {
                range: header.range(),
                height: header.height(),
                records: records.to_vec(),
            })
        };
        segments.iter().map(decode_segment).collect()
    }

    /// Fetches at least the first of the blocks of `heights`. The replica then holds them in its log.
    fn fetch_blocks(&self, partition: u16, heights: RangeInclusive<u64>) -> Result<BlockQueue> {
        let request = TransferRequest::Blocks {
            first_height: *heights.start(),
            last_height: *heights.end(),
            should_hold_log: true,
        };
        let is_usable = |piece: &TransferPiece| {
            matches!(piece, TransferPiece::Blocks { blocks, .. }
                if blocks.first().is_some_and(|(it, _)| it.version.height == *heights.start()))
        };
        match self.fetch_piece(partition, request, is_usable)? {
            TransferPiece::Blocks { blocks, .. } => Ok(blocks.into()),
            _ => unreachable!("only blocks are usable"),
        }
    }

    /// Makes a replica of each partition hold its log from `first_height` on. Returns a height
    /// that every partition has committed.
    pub(crate) fn hold_log(&self, first_height: u64) -> Result<u64> {
        let request = TransferRequest::Blocks {
            first_height,
            last_height: 0,
            should_hold_log: true,
        };
        let partitions = 0..self.partitioning.partition_count();
        Self::map_partitions(partitions, |partition, _| {
            self.fetch_piece(partition, request, |it| {
                matches!(it, TransferPiece::Blocks { .. })
            })
        })?;
        Ok(self.query_heights().map_or(0, |heights| *heights.end()))
    }

    /// Runs `operation`, and renews the hold on the log from `first_height` on while that takes long.
    pub(crate) fn hold_log_during<T>(&self, first_height: u64, operation: impl FnOnce() -> T) -> T {
        thread::scope(|scope| {
            let (_stop_sender, stop) = mpsc::channel::<()>();
            scope.spawn(move || {
                while stop.recv_timeout(HOLD_RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    // The next request for blocks reports a failure that lasts.
                    self.hold_log(first_height).ok();
                }
            });
            operation()
        })
    }

    /// Fetches a log object that begins with the block of the first of `heights`.
    pub(crate) fn fetch_log_range(&self, heights: RangeInclusive<u64>) -> Result<LogBatch> {
        self.fetch_log(&self.fetch_header(heights.start() - 1)?, *heights.end())
    }

    /// Fetches the log object that follows `parent`. It ends at `last_height` or earlier, but has a
    /// block if that is above the parent's height.
    pub(crate) fn fetch_log(&self, parent: &RootedHeader, last_height: u64) -> Result<LogBatch> {
        let last_height = last_height.min(parent.get_height().saturating_add(MAX_OBJECT_BLOCKS));
        let mut queues = vec![BlockQueue::new(); self.partitioning.partition_count().into()];
        let (mut headers, mut parts) = (vec![parent.clone()], vec![Vec::new(); KEY_BYTE_COUNT]);
        let (mut parent, mut byte_count) = (parent.header, 0);
        while parent.version.height < last_height && byte_count < LOG_OBJECT_BYTES {
            if queues.iter().any(VecDeque::is_empty) {
                Self::map_partitions(queues.iter_mut(), |partition, queue| {
                    if queue.is_empty() {
                        *queue =
                            self.fetch_blocks(partition, parent.version.height + 1..=last_height)?;
                    }
                    Ok(())
                })?;
            }
            let (records, committed): (Vec<_>, Vec<_>) =
                queues.iter_mut().filter_map(VecDeque::pop_front).unzip();
            let joined = join_headers(&committed)?;
            if parent.version.derive_child(&joined.header.block_hash) != joined.header.version {
                return Err(BackupError::Diverged(parent.version.height));
            }
            for (partition, record) in records.iter().enumerate() {
                for (key_byte, part) in
                    divide_partition_write_set(&record.write_set, partition, records.len())?
                {
                    byte_count += part.len();
                    parts[key_byte].push(part.into());
                }
            }
            parent = joined.header;
            headers.push(joined);
        }
        let index = LogIndex {
            runtime: self.get_config().runtime,
            rules: self.fetch_rules(parent.version.height)?,
            headers,
        };
        Ok(LogBatch::from_parts(index, &parts))
    }
}
