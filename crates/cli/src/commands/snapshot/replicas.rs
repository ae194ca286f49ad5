//! The replicas of a running cluster as the source of an export.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::{
        OnceLock,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::join_all;
use kiroa_api::proto::{DiskEvidence, Standing};
use kiroa_client::{Client, ClientError, ClientOptions};
use kiroa_storage::{
    ExportTarget, LogTail, PieceSource, Selection, SnapshotError, TransferPiece, TransferRequest,
};
use kiroa_types::{NodeId, StateVersion};
use tokio::{runtime::Runtime, time::timeout};

use super::{
    calls::{PendingCalls, request_piece},
    confirmation::ConfirmedReplicas,
    heights::{HeightRange, ReplicaHeights},
    histories::{find_minority_replica, find_rival_replica},
};
use crate::commands::recover::witnesses::{
    Witness, collect_witnesses, describe_silence, list_superseded_replicas,
};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Time for which an export without a coordinator waits for replicas that do not listen yet.
const STARTUP_GRACE: Duration = Duration::from_secs(2);

/// Limit on the wait for a replica's heights while an active coordinator supplies the target.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);

const TRUST_REMEDY: &str = "start and trust every replica that has its disk";
const ELECTION_REMEDY: &str =
    "start a coordinator, run `kiroa recover` if a partition then has no quorum";
const STOP_REMEDY: &str = "stop the nodes that the last recovery left out";

/// What the operator asked for.
pub(super) struct ReplicaOptions {
    pub(super) timeout: Duration,
    pub(super) exact_height: Option<u64>,
    /// Whether the trusted logs may end below a height that is known to be committed.
    pub(super) is_loss_accepted: bool,
    /// The exported partitions.
    pub(super) partitions: Vec<u16>,
}

impl ReplicaOptions {
    /// Returns the wait for one replica. A paused one must leave time for the others.
    fn get_replica_timeout(&self) -> Duration {
        self.timeout / 4
    }
}

fn warn_of_loss(loss: &str) {
    eprintln!("warning: {loss}; consensus must submit the later blocks again");
}

/// Lists the highest committed version up to `max_height` of each of `disks`.
fn list_disk_witnesses(disks: &[(NodeId, DiskEvidence)], max_height: u64) -> Vec<Witness> {
    let witnesses = disks.iter().filter_map(|(node, disk)| {
        let evidence = DiskEvidence {
            committed_height: max_height.min(disk.committed_height),
            ..disk.clone()
        };
        Witness::from_evidence(*node, &evidence)
    });
    witnesses.collect()
}

/// The state nodes of a running cluster.
pub(super) struct Replicas {
    runtime: Runtime,
    client: Client,
    /// Its calls may take the whole of `options.timeout`, as a large piece needs.
    transfer_client: Client,
    options: ReplicaOptions,
    /// For each partition, the replica that answered last.
    preferred_replicas: Vec<AtomicU16>,
    /// The replicas that may hold blocks which a recovery gave up. The export reads nothing of theirs.
    superseded_replicas: OnceLock<Vec<NodeId>>,
    /// Only these supply heights and data.
    confirmed: ConfirmedReplicas,
}

impl Replicas {
    pub(super) fn open(directory: &Path, options: ReplicaOptions) -> Result<Self> {
        let runtime = Runtime::new()?;
        let open_client = |timeout| {
            let client_options = ClientOptions {
                timeout,
                ..ClientOptions::default()
            };
            runtime.block_on(async { Client::open(directory, client_options) })
        };
        let client = open_client(options.get_replica_timeout())?;
        let transfer_client = open_client(options.timeout)?;
        let partitions = 0..client.topology().partitioning.partition_count();
        Ok(Self {
            runtime,
            client,
            transfer_client,
            options,
            preferred_replicas: partitions.map(|_| AtomicU16::new(0)).collect(),
            superseded_replicas: OnceLock::new(),
            confirmed: ConfirmedReplicas::default(),
        })
    }

    fn is_superseded(&self, node: NodeId) -> bool {
        (self.superseded_replicas.get()).is_some_and(|nodes| nodes.contains(&node))
    }

    fn is_responsive(&self, node: NodeId) -> bool {
        let max_wait = self.options.get_replica_timeout();
        let call = async { timeout(max_wait, self.client.get_disk_evidence(node)).await };
        matches!(self.runtime.block_on(call), Ok(Ok(disk)) if !disk.is_log_stalled)
    }

    async fn request_piece(
        &self,
        node: NodeId,
        request: TransferRequest,
    ) -> Result<TransferPiece, ClientError> {
        self.send_request(&self.client, node, request).await
    }

    async fn send_request(
        &self,
        client: &Client,
        node: NodeId,
        request: TransferRequest,
    ) -> Result<TransferPiece, ClientError> {
        if self.is_superseded(node) {
            let cause = format!("{node} has a log from before a recovery");
            return Err(ClientError::InvalidResponse(cause));
        }
        self.confirmed.confirm_replica(client, node).await?;
        request_piece(client, node, request).await
    }

    async fn request_heights(&self, node: NodeId) -> Option<HeightRange> {
        let (first_height, last_height) = (u64::MAX, 0);
        let pieces = tokio::try_join!(
            self.request_piece(node, TransferRequest::Headers { first_height }),
            self.request_piece(
                node,
                TransferRequest::Blocks {
                    first_height,
                    last_height
                }
            ),
        );
        match pieces.ok()? {
            (
                TransferPiece::Headers {
                    committed_height, ..
                },
                TransferPiece::Blocks {
                    retained_height, ..
                },
            ) => Some(HeightRange {
                lowest_height: retained_height.saturating_sub(1),
                committed_height,
            }),
            _ => None,
        }
    }

    /// Asks every replica at once, and waits for at most `max_wait`.
    fn survey_replicas(&self, max_wait: Duration) -> ReplicaHeights {
        let topology = self.client.topology();
        let calls = (0..topology.partitioning.partition_count()).flat_map(|partition| {
            (0..topology.replica_count).map(move |replica| async move {
                let call = self.request_heights(NodeId::State { partition, replica });
                Some(((partition, replica), timeout(max_wait, call).await.ok()??))
            })
        });
        let answers = self.runtime.block_on(join_all(calls));
        ReplicaHeights(answers.into_iter().flatten().collect())
    }

    /// Returns the evidence of every replica, which is the default without an answer.
    fn collect_evidence(&self) -> Vec<(NodeId, DiskEvidence)> {
        let topology = self.client.topology();
        let calls = topology.list_state_nodes().map(async |node| {
            let answer = self.client.get_disk_evidence(node).await;
            (node, answer.unwrap_or_default())
        });
        self.runtime.block_on(join_all(calls))
    }

    /// Adds the version at `height` to `evidence`, if it is not listed and `node` serves it.
    async fn add_earlier_version(&self, node: NodeId, evidence: &mut DiskEvidence, height: u64) {
        let request = TransferRequest::Headers {
            first_height: height,
        };
        if height < evidence.committed_height
            && evidence.versions.iter().all(|it| it.height != height)
            && let Ok(TransferPiece::Headers { headers, .. }) =
                request_piece(&self.client, node, request).await
            && let Some(first) = headers.first()
        {
            evidence.versions.push(first.header.version.into());
        }
    }

    fn record_superseded_replicas(&self, nodes: impl Iterator<Item = NodeId>) {
        for node in self.superseded_replicas.get_or_init(|| nodes.collect()) {
            eprintln!("{node} has a log from before a recovery, so its blocks do not count");
        }
    }

    /// Returns the evidence of the replicas that answer, except the superseded ones, which it records.
    /// It confirms the voting ones, so the caller must compare their lineages.
    fn inspect_disks(&self) -> Result<Vec<(NodeId, DiskEvidence)>, SnapshotError> {
        let exact_height = self.options.exact_height;
        let mut disks = self.collect_evidence();
        if let Some(height) = exact_height {
            let calls =
                (disks.iter_mut()).map(|(node, it)| self.add_earlier_version(*node, it, height));
            self.runtime.block_on(join_all(calls));
        }
        let partitions = disks.chunks(self.client.topology().replica_count.into());
        if let Some(node) = (partitions.clone()).find_map(|it| find_rival_replica(it, exact_height))
        {
            let loss = format!(
                "{node} and a peer follow different recoveries, and the export omits the blocks of {node}"
            );
            self.check_loss(&loss, STOP_REMEDY)?;
        }
        self.record_superseded_replicas(partitions.flat_map(list_superseded_replicas));
        disks.retain(|(node, it)| {
            it.standing() != Standing::Unreachable && !self.is_superseded(*node)
        });
        for (node, disk) in &disks {
            if disk.standing() == Standing::Voting {
                self.confirmed.add_replica(*node, disk.committed_height);
            }
        }
        Ok(disks)
    }

    /// Fails with `loss` and `remedy`, or only warns if the operator accepts the loss.
    fn check_loss(&self, loss: &str, remedy: &str) -> Result<(), SnapshotError> {
        if !self.options.is_loss_accepted {
            let reason = match self.options.exact_height {
                Some(_) => format!("{loss}; {remedy}"),
                None => format!("{loss}; {remedy}, or pass --accept-data-loss"),
            };
            return Err(SnapshotError::Behind(reason));
        }
        warn_of_loss(loss);
        Ok(())
    }

    /// Extends `range`, down to `min_height` at most, by the consecutive intact blocks that a repair
    /// has left before the log of `node`. Only a read shows whether such a block is intact.
    async fn add_salvaged_blocks(&self, node: NodeId, range: &mut HeightRange, min_height: u64) {
        let (mut lowest_height, mut checked_height) = (min_height, min_height);
        while checked_height < range.lowest_height {
            let request = TransferRequest::Blocks {
                first_height: checked_height + 1,
                last_height: range.lowest_height,
            };
            let Ok(TransferPiece::Blocks {
                retained_height,
                blocks,
                ..
            }) = self.request_piece(node, request).await
            else {
                return;
            };
            checked_height += blocks.len() as u64;
            if blocks.is_empty() {
                checked_height = retained_height.saturating_sub(1).max(checked_height + 1);
                lowest_height = checked_height;
            }
        }
        range.lowest_height = range.lowest_height.min(lowest_height);
    }

    /// Fails if, in an exported partition, no replica that answers retains the blocks after `height`.
    fn check_retention(&self, height: u64) -> Result<(), String> {
        let mut heights = self.survey_replicas(self.options.timeout);
        let calls = (heights.0.iter_mut())
            .filter(|((partition, _), _)| self.options.partitions.contains(partition))
            .map(|(&(partition, replica), range)| {
                self.add_salvaged_blocks(NodeId::State { partition, replica }, range, height)
            });
        self.runtime.block_on(join_all(calls));
        match heights.find_lowest_height(&self.options.partitions, height) {
            lowest_height if lowest_height > height => Err(format!(
                "height {height} is not retained by the replicas that answer; the lowest is {lowest_height}"
            )),
            _ => Ok(()),
        }
    }

    /// Returns the log tails of the trusted replicas of `partition` by replica index, once one of
    /// its replicas votes and none is loading. Until `grace_deadline`, all of them must answer.
    fn fetch_log_tails(
        &self,
        partition: u16,
        grace_deadline: Instant,
    ) -> Result<BTreeMap<u16, LogTail>, SnapshotError> {
        let (start, replica_count) = (Instant::now(), self.client.topology().replica_count);
        loop {
            let min_voter_count = if Instant::now() < grace_deadline {
                replica_count
            } else {
                1
            };
            let (mut tails, mut voter_count, mut loading_node) = (BTreeMap::new(), 0, None);
            for replica in 0..replica_count {
                let node = NodeId::State { partition, replica };
                match self.runtime.block_on(request_piece(
                    &self.client,
                    node,
                    TransferRequest::LogTail,
                )) {
                    Ok(TransferPiece::LogTail(tail)) => {
                        voter_count += 1;
                        tails.extend(tail.map(|tail| (replica, *tail)));
                    }
                    Ok(TransferPiece::Loading) => loading_node = Some(node),
                    Err(error) if error.is_permission_denied() => {
                        let reason = error.to_string();
                        return Err(SnapshotError::Partition { partition, reason });
                    }
                    Ok(_) | Err(_) => {}
                }
            }
            let cause = match loading_node {
                None if voter_count >= min_voter_count => return Ok(tails),
                None => {
                    format!("no replica is voting or runs with --trust-disk; {ELECTION_REMEDY}")
                }
                Some(node) => format!("{node} is still loading"),
            };
            if min_voter_count == 1 && start.elapsed() >= self.options.timeout {
                let reason = format!(
                    "no usable answer within {:?}: {cause}",
                    self.options.timeout
                );
                return Err(SnapshotError::Partition { partition, reason });
            }
            std::thread::sleep(RETRY_DELAY);
        }
    }

    /// Returns the result of [`Self::fetch_log_tails`] for each partition, up to the first that has
    /// no trusted replica.
    fn collect_log_tails(&self) -> Result<Vec<BTreeMap<u16, LogTail>>, SnapshotError> {
        let (grace_deadline, mut partitions) = (Instant::now() + STARTUP_GRACE, Vec::new());
        for partition in 0..self.client.topology().partitioning.partition_count() {
            partitions.push(self.fetch_log_tails(partition, grace_deadline)?);
            if partitions.last().is_some_and(BTreeMap::is_empty) {
                break;
            }
        }
        Ok(partitions)
    }

    /// Selects the longest prefix of the trusted replicas' logs, whose `best_indices` are replica indexes.
    /// Returns `None` if a partition has no trusted replica.
    fn select_header(
        &self,
        log_tails: Vec<BTreeMap<u16, LogTail>>,
    ) -> Result<Option<Selection>, SnapshotError> {
        let (mut replicas, mut partitions) = (Vec::new(), Vec::new());
        for (partition, mut tails) in (0..).zip(log_tails) {
            tails.retain(|&replica, _| !self.is_superseded(NodeId::State { partition, replica }));
            if tails.is_empty() {
                return Ok(None);
            }
            for (&replica, tail) in &tails {
                let node = NodeId::State { partition, replica };
                eprintln!(
                    "{node} is durable up to height {}",
                    tail.get_durable_height()
                );
            }
            let (indices, tails): (Vec<_>, Vec<_>) = tails.into_iter().unzip();
            replicas.push(indices);
            partitions.push(tails);
        }
        let mut selection = kiroa_storage::select_header(self, &partitions)?;
        for (index, replicas) in selection.best_indices.iter_mut().zip(replicas) {
            *index = replicas[*index].into();
        }
        Ok(Some(selection))
    }

    /// Describes a block up to `max_height` that one of `witnesses` knows and `replica` does not have.
    fn find_lineage_conflict(
        &self,
        (replica, mut evidence): (NodeId, DiskEvidence),
        witnesses: &[Witness],
        max_height: u64,
    ) -> Option<String> {
        let mut witnesses = witnesses.iter().filter(|it| it.height <= max_height);
        let Witness { node, height, .. } = witnesses.find(|witness| {
            let call = self.add_earlier_version(replica, &mut evidence, witness.height);
            self.runtime.block_on(call);
            !witness.is_held_by(&evidence)
        })?;
        Some(format!(
            "{node} knows another committed block at height {height} than {replica}"
        ))
    }

    /// Checks that the nodes which answer, except the superseded replicas, have one history up to `height`.
    fn check_exact_height(&self, height: u64) -> Result<(), SnapshotError> {
        // A replica that is starting has no evidence yet, but could serve the download.
        let grace_deadline = Instant::now() + STARTUP_GRACE;
        for &partition in &self.options.partitions {
            self.fetch_log_tails(partition, grace_deadline)?;
        }
        let disks = self.inspect_disks()?;
        let (mut witnesses, _) = self
            .runtime
            .block_on(collect_witnesses(&self.client, &disks));
        witnesses.retain(|witness| !self.is_superseded(witness.node));
        witnesses.extend(list_disk_witnesses(&disks, height));
        (disks.iter())
            .filter(|(_, it)| it.committed_height >= height)
            .find_map(|disk| self.find_lineage_conflict(disk.clone(), &witnesses, height))
            .map_or(Ok(()), |loss| self.check_loss(&loss, STOP_REMEDY))?;
        self.check_voters(disks, height)
    }

    /// Checks that the voting ones of `disks` have one history up to `max_height`, in which no
    /// majority lacks a committed block.
    fn check_voters(
        &self,
        mut disks: Vec<(NodeId, DiskEvidence)>,
        max_height: u64,
    ) -> Result<(), SnapshotError> {
        disks.retain(|(_, it)| it.standing() == Standing::Voting);
        let witnesses = list_disk_witnesses(&disks, max_height);
        for disk in &disks {
            let height = max_height.min(disk.1.committed_height);
            if let Some(loss) = self.find_lineage_conflict(disk.clone(), &witnesses, height) {
                return self.check_loss(&loss, STOP_REMEDY);
            }
        }
        let replica_count = self.client.topology().replica_count;
        // A block may have committed between two answers, so only later evidence proves a gap.
        let minority = find_minority_replica(&witnesses, &disks, replica_count).and_then(|_| {
            find_minority_replica(&witnesses, &self.collect_evidence(), replica_count)
        });
        minority.map_or(Ok(()), |Witness { node, height, .. }| {
            Err(SnapshotError::Behind(format!(
                "{node} has committed height {height}, which a majority of its partition lacks; \
                 stop it if that block was given up, or else stop the replicas with old disks"
            )))
        })
    }

    /// Checks that the logs of `selection` have the block that each of `witnesses` knows, and no rival.
    fn check_lineages(
        &self,
        selection: &Selection,
        witnesses: &[Witness],
    ) -> Result<(), SnapshotError> {
        let height = selection.header.version.height;
        for (partition, &index) in (0..).zip(&selection.best_indices) {
            let replica = NodeId::State {
                partition,
                replica: index as u16,
            };
            let evidence = self
                .runtime
                .block_on(self.client.get_disk_evidence(replica));
            let evidence = evidence.map_err(|error| SnapshotError::Partition {
                partition,
                reason: error.to_string(),
            })?;
            if let Some(loss) = self.find_lineage_conflict((replica, evidence), witnesses, height) {
                return self.check_loss(&loss, TRUST_REMEDY);
            }
        }
        Ok(())
    }

    /// Accepts `selection` unless it ends below `known_height`, and prefers its replicas.
    fn accept_selection(
        &self,
        selection: Selection,
        known_height: u64,
    ) -> Result<ExportTarget, SnapshotError> {
        let height = selection.header.version.height;
        let committed_height = known_height.max(selection.committed_height);
        if height < committed_height {
            let loss = format!(
                "height {committed_height} was committed, but the trusted replicas of a partition \
                 lack the blocks above height {height}"
            );
            self.check_loss(&loss, TRUST_REMEDY)?;
        } else if selection.is_next_block_disputed {
            let loss = format!(
                "the block above height {height} may have committed, but the trusted replicas of a \
                 partition have logged different outcomes for it"
            );
            self.check_loss(&loss, "stop the replicas that have the wrong one")?;
        }
        for (preferred, replica) in self.preferred_replicas.iter().zip(selection.best_indices) {
            preferred.store(replica as u16, Relaxed);
        }
        Ok(ExportTarget::Selected(selection.header))
    }

    /// Returns the version of the active coordinator, and the highest committed height that any knows.
    fn query_coordinators(&self) -> (Option<StateVersion>, u64) {
        let indexes = self.client.get_config().list_coordinators().into_iter();
        let calls = indexes.map(|index| self.client.get_coordinator_status(index));
        let statuses = Vec::from_iter(self.runtime.block_on(join_all(calls)).into_iter().flatten());
        let leader = (statuses.iter().filter(|it| it.is_active)).max_by_key(|it| it.epoch);
        let heights = statuses.iter().map(|it| it.committed.version.height);
        (
            leader.map(|it| it.committed.version),
            heights.max().unwrap_or(0),
        )
    }
}

impl PieceSource for Replicas {
    fn find_target(&self) -> Result<ExportTarget, SnapshotError> {
        let (leader_version, mut coordinator_height) = self.query_coordinators();
        let mut is_active = leader_version.is_some();
        let (exact_height, mut selection) = (self.options.exact_height, None);
        let (mut highest_disk, mut witnesses, mut silent_nodes) = (None, Vec::new(), Vec::new());
        let mut disks = Vec::new();
        if let Some(version) = leader_version {
            self.confirmed.follow_leader(version);
        } else if let Some(height) = exact_height {
            self.check_exact_height(height)?;
        } else {
            let log_tails = self.collect_log_tails()?;
            disks = self.inspect_disks()?;
            selection = self.select_header(log_tails)?;
            // `survey_replicas` omits the replicas that do not vote, because they serve no export yet.
            let unverified = disks
                .iter()
                .filter(|it| it.1.standing() != Standing::Voting);
            highest_disk = unverified
                .map(|(node, it)| (it.committed_height, *node))
                .max();
            (witnesses, silent_nodes) = self
                .runtime
                .block_on(collect_witnesses(&self.client, &disks));
            witnesses.retain(|witness| !self.is_superseded(witness.node));
            // Disks with different histories must not pass as one that lags behind the other.
            witnesses.extend(
                disks
                    .iter()
                    .filter_map(|(node, it)| Witness::from_evidence(*node, it)),
            );
            // A coordinator may have become active meanwhile.
            let (leader_version, height) = self.query_coordinators();
            (is_active, coordinator_height) =
                (leader_version.is_some(), coordinator_height.max(height));
            if let Some(version) = leader_version {
                self.confirmed.follow_leader(version);
            }
        }
        let heights = self.survey_replicas(match is_active {
            true => SURVEY_TIMEOUT,
            false => self.options.timeout,
        });
        for (partition, preferred) in (0..).zip(&self.preferred_replicas) {
            let replica = heights.select_replica(partition, exact_height);
            preferred.store(replica.unwrap_or(0), Relaxed);
        }
        let (logged_height, partition) = heights.find_highest_header().unwrap_or_default();
        let committed_height = coordinator_height.max(logged_height);
        let witness_height = witnesses.iter().max().map_or(0, |it| it.height);
        match (exact_height, selection) {
            (Some(height), _) if is_active && committed_height < height => {
                Err(SnapshotError::NotCommitted {
                    height,
                    committed_height,
                })
            }
            (Some(height), _) => Ok(ExportTarget::Exact(height)),
            _ if is_active => Ok(ExportTarget::Committed(committed_height)),
            (_, Some(selection)) => {
                let disk_height = highest_disk.map_or(0, |(height, _)| height);
                if let Some(node) = silent_nodes.first() {
                    self.check_loss(&describe_silence(node), "restart or stop it")?;
                }
                self.check_lineages(&selection, &witnesses)?;
                self.check_voters(disks, u64::MAX)?;
                self.accept_selection(
                    selection,
                    committed_height.max(disk_height).max(witness_height),
                )
            }
            (_, None) => {
                self.check_voters(disks, u64::MAX)?;
                if let Some((height, node)) =
                    highest_disk.filter(|(height, _)| *height > committed_height)
                {
                    let loss = format!(
                        "{node} has committed height {height} but does not vote, and the voting \
                         replicas lack the blocks above height {committed_height}"
                    );
                    self.check_loss(&loss, ELECTION_REMEDY)?;
                }
                eprintln!(
                    "warning: no coordinator is active and a partition has no replica restarted with \
                     --trust-disk, so the snapshot may lack the last acknowledged blocks; see \
                     docs/operations.md"
                );
                let mut committed_height = committed_height;
                if witness_height > committed_height {
                    let lag = format!(
                        "a running node knows that height {witness_height} is committed, but no voting \
                         replica has logged a header above height {logged_height}"
                    );
                    if self.options.is_loss_accepted {
                        warn_of_loss(&lag);
                    } else {
                        // During a takeover, the next leader supplies the header.
                        eprintln!(
                            "{lag}; waiting for a coordinator, unless you pass --accept-data-loss"
                        );
                        committed_height = witness_height;
                    }
                }
                Ok(match committed_height > logged_height {
                    true => ExportTarget::Committed(committed_height),
                    false => ExportTarget::Logged {
                        height: logged_height,
                        partition,
                    },
                })
            }
        }
    }

    fn skip_replica(&self, partition: u16) {
        let preferred_replica = &self.preferred_replicas[usize::from(partition)];
        let replica_count = self.client.topology().replica_count;
        preferred_replica.store(
            (preferred_replica.load(Relaxed) + 1) % replica_count,
            Relaxed,
        );
    }

    fn fetch_piece(
        &self,
        partition: u16,
        request: TransferRequest,
        is_usable: &dyn Fn(&TransferPiece) -> bool,
    ) -> Result<TransferPiece, String> {
        let preferred_replica = &self.preferred_replicas[usize::from(partition)];
        let (start, mut failure_count) = (Instant::now(), 0);
        let (mut calls, replica_timeout) =
            (PendingCalls::new(), self.options.get_replica_timeout());
        loop {
            let replica = preferred_replica.load(Relaxed);
            let node = NodeId::State { partition, replica };
            let call = self.send_request(&self.transfer_client, node, request);
            let answer =
                (self.runtime).block_on(calls.call_replica(replica, call, replica_timeout));
            let replica = answer.as_ref().map_or(replica, |(replica, _)| *replica);
            let node = NodeId::State { partition, replica };
            let cause = match answer.map(|(_, answer)| answer) {
                // Another request would share the client's link with a piece that may be arriving.
                None if self.is_responsive(node) => continue,
                None => format!("{node} gave no answer within {replica_timeout:?}"),
                Some(Ok(piece)) if is_usable(&piece) => {
                    preferred_replica.store(replica, Relaxed);
                    return Ok(piece);
                }
                Some(Ok(TransferPiece::Blocks {
                    first_height,
                    retained_height,
                    ..
                })) if first_height < retained_height => {
                    self.check_retention(first_height.saturating_sub(1))?;
                    format!("{node} no longer retains height {first_height}")
                }
                Some(Ok(TransferPiece::Headers {
                    committed_height, ..
                })) => {
                    format!("{node} lacks a header; its committed height is {committed_height}")
                }
                Some(Ok(_)) => match request {
                    TransferRequest::SegmentsUpTo { max_height, .. } => format!(
                        "{node} has neither a checkpoint up to height {max_height} nor the blocks above it"
                    ),
                    _ => format!("{node} has no data for {request:?}"),
                },
                Some(Err(error)) if error.is_permission_denied() => return Err(error.to_string()),
                Some(Err(error)) => error.to_string(),
            };
            failure_count += 1;
            if start.elapsed() >= self.options.timeout
                && failure_count >= self.client.topology().replica_count
            {
                let timeout = self.options.timeout;
                return Err(format!(
                    "no usable answer within {timeout:?}; last cause: {cause}"
                ));
            }
            self.skip_replica(partition);
            std::thread::sleep(RETRY_DELAY);
        }
    }
}
