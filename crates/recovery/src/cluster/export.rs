//! The replicas of a running cluster as the source of an export.

mod calls;
mod heights;

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    path::Path,
    sync::{
        OnceLock,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::join_all;
use kiroa_client::{ApiError, Client, ClientError, ClientOptions};
use kiroa_state_service::RecoveryRequest;
use kiroa_storage::{ExportTarget, PieceSource, SnapshotError, TransferPiece, TransferRequest};
use kiroa_types::{NodeId, PartitionId, Partitioning};
use tokio::{runtime::Handle, time::timeout};

use self::{
    calls::PendingCalls,
    heights::{HeightRange, ReplicaHeights},
};
use super::procedure::is_elected;
use super::surveyor::{
    EVIDENCE_TIMEOUT, POLL_INTERVAL, Purpose, Surveyor, add_older_headers, fetch_headers,
    find_current_layout, find_salvaged_height, request_piece, send_recovery_request,
};
use crate::{Objection, PlanError, Survey, get_durable_height, plan_export};

/// Limit on the wait for a replica's heights while an active coordinator supplies the target.
const HEIGHTS_TIMEOUT: Duration = Duration::from_secs(1);

/// What the operator asked for.
pub struct ExportOptions {
    /// The export fails once no replica of a partition has answered usefully for this long.
    pub timeout: Duration,
    /// `None` selects a recent height.
    pub exact_height: Option<u64>,
    /// Whether the export continues despite an [`Objection`].
    pub is_loss_accepted: bool,
    /// The exported partitions; empty selects all.
    pub partitions: Vec<u16>,
    /// Receives each line for the operator.
    pub report_line: fn(&str),
}

impl ExportOptions {
    /// Returns the wait for one replica. A paused one must leave time for the others.
    fn get_replica_timeout(&self) -> Duration {
        self.timeout / 4
    }
}

fn convert_refusal(cause: impl ToString) -> SnapshotError {
    SnapshotError::Selection(cause.to_string())
}

/// The state nodes of a running cluster. It reads only the history that the cluster directory names.
pub struct ExportSource {
    runtime: Handle,
    client: Client,
    /// Its calls may take the whole of `options.timeout`, as a large piece needs.
    transfer_client: Client,
    options: ExportOptions,
    /// The layout in which blocks committed when it was opened.
    layout: u16,
    /// For each partition, the replica that answered last.
    preferred_replicas: Vec<AtomicU16>,
    /// The replicas whose chains a survey has compared. Any other must be verified.
    surveyed_replicas: OnceLock<Vec<NodeId>>,
}

impl ExportSource {
    /// Opens the cluster directory or client bundle `directory`. The other methods block on
    /// `runtime`, which must be multi-threaded.
    pub fn open(
        runtime: Handle,
        directory: &Path,
        mut options: ExportOptions,
    ) -> Result<Self, ClientError> {
        let open_client = |timeout, history_id| {
            let client_options = ClientOptions {
                timeout,
                history_id,
                ..ClientOptions::default()
            };
            runtime.block_on(async { Client::open(directory, client_options) })
        };
        let client = open_client(options.get_replica_timeout(), None)?;
        let transfer_client = open_client(options.timeout, Some(client.history_id()))?;
        let layout = runtime.block_on(find_current_layout(&client, options.exact_height));
        let partitions = 0..client.get_config().count_partitions(layout);
        if options.partitions.is_empty() {
            options.partitions.extend(partitions.clone());
        }
        let source = Self {
            runtime,
            client,
            transfer_client,
            options,
            layout,
            preferred_replicas: partitions
                .clone()
                .map(|_| AtomicU16::new(u16::MAX))
                .collect(),
            surveyed_replicas: OnceLock::new(),
        };
        // This selects the first replica of `layout`. After a split, index 0 is a parent with other keys.
        partitions.for_each(|partition| source.skip_replica(partition));
        Ok(source)
    }

    /// Returns the client, whose directory names the cluster.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Returns the heights that every exported partition can supply, by the replicas that answer
    /// within `max_wait`.
    pub fn query_heights(&self, max_wait: Duration) -> Option<RangeInclusive<u64>> {
        let (heights, partitions) = (self.collect_heights(max_wait), &self.options.partitions);
        Some(heights.find_lowest_height(partitions, 0)..=heights.find_common_height(partitions)?)
    }

    /// Returns the division into the partitions that it reads. They do not follow a later split.
    pub fn get_partitioning(&self) -> Partitioning {
        Partitioning::new(self.preferred_replicas.len()).expect("cluster.toml is validated")
    }

    /// Lists the indexes of the replicas of `partition` in ascending order.
    fn list_indexes(&self, partition: u16) -> Vec<u16> {
        let partition = PartitionId {
            layout: self.layout,
            index: partition,
        };
        let nodes = self
            .client
            .get_config()
            .list_partition_nodes(partition)
            .into_iter();
        Vec::from_iter(nodes.filter_map(|node| match node {
            NodeId::State { replica, .. } => Some(replica),
            _ => None,
        }))
    }

    fn is_responsive(&self, node: NodeId) -> bool {
        let max_wait = EVIDENCE_TIMEOUT.min(self.options.get_replica_timeout());
        let request = RecoveryRequest::GetEvidence;
        let call = send_recovery_request(&self.client, node, &request, max_wait);
        self.runtime
            .block_on(call)
            .is_ok_and(|it| !it.is_log_stalled)
    }

    /// Returns whether the children of the partitions that it reads have taken over.
    fn is_layout_retired(&self) -> bool {
        self.client.get_config().get_partition_id(0).layout > self.layout
            && self
                .runtime
                .block_on(find_current_layout(&self.client, None))
                > self.layout
    }

    /// Makes the next request for `partition` go to another replica first.
    fn skip_replica(&self, partition: u16) {
        let preferred_replica = &self.preferred_replicas[usize::from(partition)];
        let (indexes, previous) = (
            self.list_indexes(partition),
            preferred_replica.load(Relaxed),
        );
        let next = indexes.iter().find(|&&index| index > previous);
        preferred_replica.store(*next.or(indexes.first()).unwrap_or(&previous), Relaxed);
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
        let is_surveyed = self
            .surveyed_replicas
            .get()
            .is_some_and(|it| it.contains(&node));
        request_piece(client, node, request, is_surveyed).await
    }

    async fn request_heights(&self, node: NodeId) -> Option<HeightRange> {
        let (first_height, last_height) = (u64::MAX, 0);
        let pieces = tokio::try_join!(
            self.request_piece(node, TransferRequest::Headers { first_height }),
            self.request_piece(
                node,
                TransferRequest::Blocks {
                    first_height,
                    last_height,
                    should_hold_log: false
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
    fn collect_heights(&self, max_wait: Duration) -> ReplicaHeights {
        let calls = (0..self.get_partitioning().partition_count()).flat_map(|partition| {
            self.list_indexes(partition)
                .into_iter()
                .map(move |replica| async move {
                    let call = self.request_heights(NodeId::State { partition, replica });
                    Some(((partition, replica), timeout(max_wait, call).await.ok()??))
                })
        });
        let answers = self.runtime.block_on(join_all(calls));
        ReplicaHeights(answers.into_iter().flatten().collect())
    }

    /// Fails if, in an exported partition, no replica that answers retains the blocks after `height`.
    pub fn check_retention(&self, height: u64) -> Result<(), String> {
        let mut heights = self.collect_heights(self.options.timeout);
        let calls = (heights.0.iter_mut())
            .filter(|((partition, _), _)| self.options.partitions.contains(partition))
            .map(async |(&(partition, replica), range)| {
                let node = NodeId::State { partition, replica };
                let fetch_piece = async |request| self.request_piece(node, request).await;
                range.lowest_height =
                    find_salvaged_height(fetch_piece, range.lowest_height, height).await;
            });
        self.runtime.block_on(join_all(calls));
        match heights.find_lowest_height(&self.options.partitions, height) {
            lowest_height if lowest_height > height => Err(format!(
                "height {height} is not retained by the replicas that answer; the lowest is {lowest_height}"
            )),
            _ => Ok(()),
        }
    }

    /// Returns the highest committed height that a coordinator knows, if one is active.
    fn query_leader_height(&self) -> Result<Option<u64>, SnapshotError> {
        let indexes = self.client.get_config().list_coordinators().into_iter();
        let calls = indexes.map(async |it| (it, self.client.get_coordinator_status(it).await));
        let (mut is_active, mut height) = (false, 0);
        for (index, answer) in self.runtime.block_on(join_all(calls)) {
            match answer {
                Ok(status) => {
                    is_active |= is_elected(&status);
                    height = height.max(status.committed.version.height);
                }
                Err(ClientError::Api(ApiError::OtherHistory { actual, .. }))
                    if actual.is_child_of(self.client.history_id()) =>
                {
                    return Err(convert_refusal(PlanError::ReplacedHistory {
                        node: NodeId::Coordinator(index),
                        history_id: actual,
                    }));
                }
                Err(_) => {}
            }
        }
        Ok(is_active.then_some(height))
    }

    /// Returns the target beside an active coordinator, which has committed `leader_height`.
    fn follow_leader(&self, leader_height: u64) -> Result<ExportTarget, SnapshotError> {
        let heights = self.collect_heights(HEIGHTS_TIMEOUT);
        for (partition, preferred) in (0..).zip(&self.preferred_replicas) {
            match heights.select_replica(partition, self.options.exact_height) {
                Some(replica) => preferred.store(replica, Relaxed),
                None => self.skip_replica(partition),
            }
        }
        let committed_height = leader_height.max(heights.find_highest_height().unwrap_or(0));
        match self.options.exact_height {
            Some(height) if height > committed_height => Err(SnapshotError::NotCommitted {
                height,
                committed_height,
            }),
            Some(height) => Ok(ExportTarget::Exact(height)),
            None => Ok(ExportTarget::Committed(committed_height)),
        }
    }

    /// Surveys the cluster up to the exact height, above which the replicas may have diverged.
    async fn survey_cluster(&self) -> Result<Survey, SnapshotError> {
        let surveyor = Surveyor {
            client: &self.client,
            excluded_nodes: &[],
            timeout: self.options.timeout,
            purpose: Purpose::Export,
        };
        let mut reported_nodes = BTreeSet::new();
        let report_wait = |loading_node: Option<NodeId>| {
            if let Some(node) = loading_node.filter(|&node| reported_nodes.insert(node)) {
                (self.options.report_line)(&format!(
                    "waiting until {node} has loaded its disk; stop it to leave it out"
                ));
            }
        };
        let mut survey = surveyor
            .survey_cluster(report_wait)
            .await
            .map_err(convert_refusal)?
            .select_layout(self.options.exact_height);
        if survey.count_partitions() != self.get_partitioning().partition_count() {
            return Err(convert_refusal(
                "the partitions have just been split; export again",
            ));
        }
        let Some(height) = self.options.exact_height else {
            return Ok(survey);
        };
        let calls = survey.iter_replicas().map(async |(node, evidence)| {
            let committed = match evidence.headers.iter().find(|it| it.get_height() == height) {
                Some(&committed) => committed,
                None => *fetch_headers(&self.client, node, height).await.first()?,
            };
            Some((node, committed))
        });
        for (node, committed) in join_all(calls).await.into_iter().flatten() {
            survey.truncate_evidence(node, committed);
        }
        add_older_headers(&self.client, &mut survey).await;
        Ok(survey)
    }

    /// Returns whether a running coordinator can be expected to decide what `survey` leaves open, as
    /// during a change of leader.
    fn is_election_expected(&self, survey: &Survey) -> bool {
        let plan = plan_export(survey, self.options.exact_height.unwrap_or(u64::MAX));
        let is_undecided = |it: &Objection| matches!(it, Objection::UndecidedBlocks { .. });
        plan.is_ok_and(|it| !it.objections.is_empty() && it.objections.iter().all(is_undecided))
            && self.runtime.block_on(self.client.get_status()).is_ok()
    }

    /// Fails unless the operator accepts `objections`.
    fn check_objections(&self, objections: &[Objection]) -> Result<(), SnapshotError> {
        if objections.is_empty() || self.options.is_loss_accepted {
            return Ok(());
        }
        let mut parts = Vec::from_iter(objections.iter().map(Objection::to_string));
        if self.options.exact_height.is_none() {
            parts.push(
                "start the missing nodes and a coordinator, run `kiroa recover`, or pass \
                 --accept-data-loss"
                    .to_owned(),
            );
        }
        Err(convert_refusal(parts.join("; ")))
    }

    /// Returns the target while no coordinator is active.
    fn select_target(&self, survey: &Survey) -> Result<ExportTarget, SnapshotError> {
        let (exact_height, report_line) = (self.options.exact_height, self.options.report_line);
        let plan = plan_export(survey, exact_height.unwrap_or(u64::MAX));
        let plan = plan.map_err(|error| match error {
            PlanError::NoState(partition) => SnapshotError::Partition {
                partition,
                reason: error.to_string(),
            },
            error => convert_refusal(error),
        })?;
        self.surveyed_replicas
            .get_or_init(|| survey.iter_replicas().map(|(node, _)| node).collect());
        let committed_height = plan.header.version.height;
        match exact_height {
            Some(height) if height > committed_height => {
                return Err(SnapshotError::NotCommitted {
                    height,
                    committed_height,
                });
            }
            Some(height) => self.check_retention(height).map_err(convert_refusal)?,
            None => {
                for (node, evidence) in survey.iter_replicas() {
                    if let Some(height) = get_durable_height(evidence) {
                        report_line(&format!("{node} is durable up to height {height}"));
                    }
                }
            }
        }
        self.check_objections(&plan.objections)?;
        for objection in &plan.objections {
            report_line(&format!("warning: {objection}"));
        }
        for (preferred, replica) in self.preferred_replicas.iter().zip(plan.sources) {
            preferred.store(replica, Relaxed);
        }
        Ok(ExportTarget::Selected(plan.header))
    }
}

impl PieceSource for ExportSource {
    fn find_target(&self) -> Result<ExportTarget, SnapshotError> {
        let (start, mut survey) = (Instant::now(), None);
        // The leader is also queried after a survey, whose answers are inconsistent if blocks have
        // committed during it.
        loop {
            if let Some(height) = self.query_leader_height()? {
                return self.follow_leader(height);
            }
            if let Some(survey) = &survey {
                if start.elapsed() >= self.options.timeout || !self.is_election_expected(survey) {
                    return self.select_target(survey);
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            survey = Some(self.runtime.block_on(self.survey_cluster())?);
        }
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
                Some(Err(error @ ClientError::Api(ApiError::OtherHistory { actual, .. })))
                    if actual.is_child_of(self.client.history_id()) =>
                {
                    return Err(error.to_string());
                }
                Some(Err(error)) => error.to_string(),
            };
            failure_count += 1;
            if failure_count >= self.list_indexes(partition).len() && self.is_layout_retired() {
                return Err(format!(
                    "the partitions have been split; last cause: {cause}"
                ));
            }
            if start.elapsed() >= self.options.timeout
                && failure_count >= self.list_indexes(partition).len()
            {
                let timeout = self.options.timeout;
                return Err(format!(
                    "no usable answer within {timeout:?}; last cause: {cause}"
                ));
            }
            self.skip_replica(partition);
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
