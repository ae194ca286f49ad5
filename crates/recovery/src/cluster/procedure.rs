//! The steps of a recovery: survey, detach, install and publish.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use futures::future::{join_all, try_join_all};
use kiroa_client::{ApiError, Client, ClientError, ClientOptions};
use kiroa_config::ClusterEditor;
use kiroa_protocol::api::ClusterStatus;
use kiroa_state_service::{Installation, RecoveryRequest, ReplicaEvidence};
use kiroa_types::{HistoryId, NodeId};

use super::surveyor::{
    EVIDENCE_TIMEOUT, POLL_INTERVAL, Purpose, Surveyor, add_rollback_headers, send_recovery_request,
};
use crate::{
    Consent, CopyProgress, Plan, PlanError, RecoveryError, Survey, find_blocked_copy, is_installed,
    plan_recovery,
};

/// Limit on the wait for a majority of each partition to start.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// An election that has not ended by then is catching up, or waits for nodes.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Timeout of a request that may wait for a disk write.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);

/// Time in which a source repairs a segment after a transient read error, or from another source.
const DAMAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// The result of [`Recovery::start_history`].
pub struct StartedHistory {
    /// The id of the new history.
    pub history_id: HistoryId,
    /// The executed plan.
    pub plan: Plan,
    /// The replicas beside its voters that have no state of the old history, and need no operator.
    pub empty_replicas: Vec<NodeId>,
}

/// The recovery of the history that a cluster directory names.
pub struct Recovery {
    directory: PathBuf,
    client: Client,
    excluded_nodes: Vec<NodeId>,
}

impl Recovery {
    /// Opens `directory`. The recovery neither reads nor changes the replicas `excluded_nodes`.
    pub fn open(directory: &Path, excluded_nodes: &[NodeId]) -> Result<Self, RecoveryError> {
        let client = Client::open(directory, ClientOptions::default())?;
        for &node in excluded_nodes {
            let is_listed = client.get_config().nodes.contains_key(&node);
            if !(is_listed && matches!(node, NodeId::State { .. })) {
                return Err(RecoveryError::UnknownReplica(node));
            }
        }
        Ok(Self {
            directory: directory.to_owned(),
            client,
            excluded_nodes: excluded_nodes.to_vec(),
        })
    }

    /// Returns the client of the history that is being recovered.
    pub fn client(&self) -> &Client {
        &self.client
    }

    async fn run_survey(
        &self,
        timeout: Duration,
        report_wait: impl FnMut(Option<NodeId>),
    ) -> Result<Survey, RecoveryError> {
        let surveyor = Surveyor {
            client: &self.client,
            excluded_nodes: &self.excluded_nodes,
            timeout,
            purpose: Purpose::Recovery,
        };
        let mut survey = surveyor.survey_cluster(report_wait).await?;
        add_rollback_headers(&self.client, &mut survey).await;
        Ok(survey)
    }

    /// Collects the evidence. Calls `report_wait` whenever it waits, with a replica that loads its disk
    /// if there is one.
    pub async fn survey_cluster(
        &self,
        report_wait: impl FnMut(Option<NodeId>),
    ) -> Result<Survey, RecoveryError> {
        self.run_survey(STARTUP_TIMEOUT, report_wait).await
    }

    /// Returns the highest tolerance that `cluster.toml` sets as the target of a partition.
    pub fn get_target_tolerance(&self) -> u16 {
        let targets = self.client.get_config().list_members().targets;
        targets.iter().map(|it| it.set.tolerance).fold(0, u16::max)
    }

    /// Returns [`plan_recovery`] for the target tolerance.
    pub fn create_plan(&self, survey: &Survey) -> Result<Plan, PlanError> {
        plan_recovery(survey, self.get_target_tolerance())
    }

    /// Returns whether the history cannot continue with the nodes of `survey`. It may wait for an
    /// election.
    pub async fn is_necessary(&self, survey: &Survey) -> bool {
        let has_quorums = (0..survey.partitions().len() as u16).all(|it| survey.has_quorum(it));
        let is_interrupted = survey.iter_all_replicas().any(|(_, it)| it.is_detached);
        let has_objections = || {
            !self
                .create_plan(survey)
                .is_ok_and(|it| it.objections.is_empty())
        };
        let Ok((_, status)) = self.client.get_status().await else {
            return !has_quorums || is_interrupted || has_objections();
        };
        match has_quorums {
            // The coordinator may reach replicas that this process does not.
            false => {
                is_interrupted
                    || status.problem.as_ref().is_some_and(prevents_election)
                    || !has_majorities(&status)
            }
            true => {
                wait_for_leader(&self.client).await.is_err() && (is_interrupted || has_objections())
            }
        }
    }

    async fn send_request(
        &self,
        node: NodeId,
        request: RecoveryRequest,
    ) -> Result<ReplicaEvidence, ClientError> {
        send_recovery_request(&self.client, node, &request, STEP_TIMEOUT).await
    }

    /// Returns a survey in which the voters of its plan were all detached, and that plan.
    ///
    /// The other replicas have also left the coordinators by then, but their disks are not awaited. A
    /// stalled one could otherwise resume and commit, and an empty one could copy the old history.
    async fn detach_voters(
        &self,
        confirmed: &Plan,
        consent: Consent,
    ) -> Result<(Survey, Plan), RecoveryError> {
        let mut notified_replicas = Vec::new();
        loop {
            let survey = self.run_survey(Duration::ZERO, |_| {}).await?;
            let plan = self.create_plan(&survey)?;
            if let Some(change) = plan.find_unconfirmed_change(confirmed, consent) {
                return Err(RecoveryError::Changed(change));
            }
            let voters = survey.list_attached_replicas(&plan);
            let mut others = survey.list_unused_replicas(&plan);
            others.retain(|it| !notified_replicas.contains(it));
            if voters.is_empty() && others.is_empty() {
                return Ok((survey, plan));
            }
            let answers = self.request_detachments(others).await;
            notified_replicas.extend(answers.iter().map(|(node, it)| (*node, it.incarnation)));
            try_join_all(voters.into_iter().map(|(node, incarnation)| {
                self.send_request(node, RecoveryRequest::Detach { incarnation })
            }))
            .await?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Asks each incarnation in `replicas` to detach, and returns the answers that arrive in time.
    async fn request_detachments(
        &self,
        replicas: Vec<(NodeId, u64)>,
    ) -> Vec<(NodeId, ReplicaEvidence)> {
        let calls = replicas.into_iter().map(async |(node, incarnation)| {
            let request = RecoveryRequest::Detach { incarnation };
            let call = send_recovery_request(&self.client, node, &request, EVIDENCE_TIMEOUT);
            Some((node, call.await.ok()?))
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Repeats `installations` until all have finished. A copy of a large state can take any time,
    /// so only the failure of a replica, lasting damage of its sources or a lack of progress ends
    /// the wait.
    async fn install_history(
        &self,
        installations: &[(NodeId, Installation)],
    ) -> Result<(), RecoveryError> {
        let (mut unblocked_at, mut last_height_sum) = (Instant::now(), 0);
        let (start, mut progress) = (Instant::now(), CopyProgress::default());
        loop {
            let calls = installations.iter().map(async |(node, installation)| {
                let request = RecoveryRequest::Install(installation.clone().into());
                let evidence = self.send_request(*node, request).await?;
                Ok::<_, ClientError>((*node, evidence))
            });
            let answers = BTreeMap::from_iter(try_join_all(calls).await?);
            let is_finished = |(node, installation): &_| is_installed(installation, &answers[node]);
            if installations.iter().all(is_finished) {
                return Ok(());
            }
            for (node, _) in installations.iter().filter(|it| !is_finished(it)) {
                // A replica whose diagnostics fail gives no sample, but still fails the next request.
                if let Ok(diagnostics) = self.client.get_diagnostics(*node, None).await {
                    let byte_count = diagnostics.sum_values("catch_up_bytes");
                    progress.record_sample(start.elapsed(), *node, &answers[node], byte_count)?;
                }
            }
            // A replica that still applies blocks may become an intact source.
            let watermarks = answers.values().filter_map(|it| it.headers.last());
            let height_sum: u64 = watermarks.map(|header| header.get_height()).sum();
            let has_advanced = std::mem::replace(&mut last_height_sum, height_sum) != height_sum;
            let cause = find_blocked_copy(installations, |node| answers.get(&node));
            match cause.filter(|_| !has_advanced) {
                Some(cause) if unblocked_at.elapsed() >= DAMAGE_TIMEOUT => return Err(cause.into()),
                Some(_) => {}
                None => unblocked_at = Instant::now(),
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the editor, whose lock excludes a concurrent recovery.
    fn open_editor(&self) -> Result<ClusterEditor, RecoveryError> {
        let editor = ClusterEditor::open(&self.directory)?;
        match editor.config().history_id {
            id if id == self.client.history_id() => Ok(editor),
            id => Err(RecoveryError::Changed(format!(
                "another recovery has published history {id}"
            ))),
        }
    }

    /// Writes the bundles again, which an earlier run may have left with the previous history.
    pub fn complete_publication(&self) -> Result<(), RecoveryError> {
        self.open_editor()?.commit_changes()?;
        Ok(())
    }

    /// Installs a new history, and then writes its id to `cluster.toml` and the bundles. The executed
    /// plan has at least the blocks of `confirmed`, and only objections that `consent` covers.
    ///
    /// After a failure or an interruption, replicas may be detached until a repetition succeeds.
    pub async fn start_history(
        self,
        confirmed: &Plan,
        consent: Consent,
    ) -> Result<StartedHistory, RecoveryError> {
        let mut editor = self.open_editor()?;
        let (survey, plan) = self.detach_voters(confirmed, consent).await?;
        let history_id = self.client.history_id().derive_child(rand::random());
        // Each stage repeats the earlier ones, so that it notices the loss of a source.
        let mut installations = Vec::new();
        for stage in plan.list_installations(history_id) {
            installations.extend(stage);
            self.install_history(&installations).await?;
        }
        // A write that was in progress during the survey may have completed a copy.
        let answers = self
            .request_detachments(survey.list_unused_replicas(&plan))
            .await;
        let empty_replicas = Vec::from_iter(answers.into_iter().filter_map(|(node, evidence)| {
            let is_empty = evidence.is_detached && evidence.headers.is_empty();
            (is_empty && survey.find_evidence(node).is_some()).then_some(node)
        }));
        editor.start_history(history_id, plan.get_min_tolerance());
        editor.commit_changes()?;
        Ok(StartedHistory {
            history_id,
            plan,
            empty_replicas,
        })
    }
}

/// Returns whether `problem` shows that no coordinator leads with a majority of every partition.
fn prevents_election(problem: &ApiError) -> bool {
    matches!(
        problem,
        ApiError::NotActive
            | ApiError::PartitionUnavailable { .. }
            | ApiError::StalePartition { .. }
            | ApiError::Divergence { .. }
    )
}

/// Returns whether a majority of each partition answers the coordinator with `status` and makes progress.
/// Its `problem` does not show that, because a stalled block or a missing shard precedes a hung disk there.
fn has_majorities(status: &ClusterStatus) -> bool {
    (0..).zip(&status.partitions).all(|(partition, summary)| {
        summary.record.has_majority(|replica| {
            let node = NodeId::State { partition, replica };
            (status.replicas.iter()).any(|it| it.node == node && it.standing.is_some())
        })
    })
}

/// Returns whether the coordinator with `status` leads with a majority of every partition.
pub fn is_elected(status: &ClusterStatus) -> bool {
    status.is_active && !status.problem.as_ref().is_some_and(prevents_election)
}

/// Waits up to 10 s until a coordinator leads the history of `client`, or returns the last cause.
pub async fn wait_for_leader(client: &Client) -> Result<(), ClientError> {
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    loop {
        let cause = match client.get_status().await {
            Ok((_, status)) => match status.problem.filter(prevents_election) {
                Some(problem) => problem.into(),
                None => return Ok(()),
            },
            Err(error) => error,
        };
        let is_final = matches!(
            cause,
            ClientError::Api(ApiError::StalePartition { .. } | ApiError::Divergence { .. })
        );
        if is_final || Instant::now() >= deadline {
            return Err(cause);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
