//! The operator's recovery into a new history. It follows the steps of `kiroa recover`, and takes
//! every decision from the production planner.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiroa_protocol::{RequestId, Timestamp, VotingStatus};
use kiroa_recovery::{
    Objection, Plan, Survey, find_blocked_copy, find_rollback_height, plan_recovery,
};
use kiroa_state_service::{Installation, RecoveryRequest, ReplicaEvidence};
use kiroa_types::{HistoryId, NodeId};

use super::{Event, NodeInput, World};
use crate::{NodeSet, random::millis, report::CheckResult};

/// The time between two rounds of requests, beside their round trip.
const POLL_INTERVAL: Duration = millis(10);

/// The recoveries of the current history.
#[derive(Default)]
pub(super) struct Recovery {
    attempt: Option<Attempt>,
    /// Whether an attempt has detached a replica, so that the operator must finish a recovery.
    pub(super) is_unfinished: bool,
    /// Whether an attempt has begun to install without a correct voter of every majority.
    may_lose_commits: bool,
    /// The committed height when the last attempt began to install, if it had [`Objection::AbsentChild`].
    objection_height: Option<u64>,
    /// Why the last survey gave no plan.
    pub(super) plan_error: Option<String>,
    /// Whether the last round of installations showed damage that `kiroa recover` reports.
    pub(super) is_copy_blocked: bool,
    /// Identifies the requests of the current round.
    round: RequestId,
    /// `None` is a refusal.
    answers: BTreeMap<NodeId, Option<ReplicaEvidence>>,
}

struct Attempt {
    /// The nodes that the operator reaches. The others get the new history at `end`.
    nodes: NodeSet,
    /// When the attempt is interrupted.
    end: Timestamp,
    step: Step,
}

enum Step {
    Survey,
    Install(Box<Installations>),
}

struct Installations {
    plan: Plan,
    history_id: HistoryId,
    /// The requests that each round repeats.
    started: Vec<(NodeId, Installation)>,
    /// The requests that follow once those have finished.
    waiting: Vec<(NodeId, Installation)>,
}

type Requests = BTreeMap<NodeId, RecoveryRequest>;

impl Recovery {
    pub(super) fn record_answer(
        &mut self,
        node: NodeId,
        round: RequestId,
        evidence: Option<ReplicaEvidence>,
    ) {
        if round == self.round {
            self.answers.insert(node, evidence);
        }
    }

    pub(super) fn is_running(&self) -> bool {
        self.attempt.is_some()
    }
}

impl Installations {
    fn list_requests(&self) -> Requests {
        let requests = self.started.iter().cloned();
        requests
            .map(|(node, it)| (node, RecoveryRequest::Install(it.into())))
            .collect()
    }
}

impl World<'_> {
    /// Applies a [`crate::FaultKind::Recover`].
    pub(super) fn start_recovery(&mut self, nodes: NodeSet, end: Timestamp) {
        self.interrupt_recovery();
        self.trace_line(format_args!("a recovery starts on {nodes:?}"));
        self.send_round(
            Attempt {
                nodes,
                end,
                step: Step::Survey,
            },
            Requests::new(),
        );
    }

    pub(super) fn interrupt_recovery(&mut self) {
        if let Some(Attempt {
            step: Step::Install(_),
            ..
        }) = self.recovery.attempt.take()
        {
            self.trace_line(format_args!("the installation is interrupted"));
            self.checker.coverage.count_event("recovery.interrupted");
        }
    }

    /// Sends `requests`, and asks every other replica within reach for its evidence.
    fn send_round(&mut self, attempt: Attempt, mut requests: Requests) {
        self.recovery.round += 1;
        self.recovery.answers.clear();
        let round = self.recovery.round;
        let is_reached = self.select_nodes(&attempt.nodes, None);
        for index in (0..self.name_count).filter(|&index| is_reached[index]) {
            let node = self.nodes[index].id;
            if matches!(node, NodeId::State { .. })
                && self.get_latest_revision().members.contains(node)
            {
                let request = requests
                    .remove(&node)
                    .unwrap_or(RecoveryRequest::GetEvidence);
                let time = self.now + self.network.draw_latency(&mut self.random);
                self.schedule_arrival(time, index, NodeInput::Recovery(round, request));
            }
        }
        let time = self.now + POLL_INTERVAL + 4 * self.scenario.latency;
        self.queue.push_event(time, Event::RecoveryRound(round));
        self.recovery.attempt = Some(attempt);
    }

    /// Acts on the answers of `round`. A replica that has not answered counts as absent.
    pub(super) fn finish_recovery_round(&mut self, round: RequestId) -> CheckResult {
        if self
            .recovery
            .attempt
            .as_ref()
            .is_some_and(|it| it.end <= self.now)
        {
            self.interrupt_recovery();
        }
        let is_current = round == self.recovery.round;
        let Some(mut attempt) = self.recovery.attempt.take_if(|_| is_current) else {
            return Ok(());
        };
        let Step::Install(installations) = &mut attempt.step else {
            let requests = self.act_on_survey(&mut attempt);
            self.send_round(attempt, requests);
            return Ok(());
        };
        let answers = &self.recovery.answers;
        let get_evidence = |node| answers.get(&node)?.as_ref();
        let is_installed = |(node, installation): &(NodeId, Installation)| {
            get_evidence(*node)
                .is_some_and(|evidence| kiroa_recovery::is_installed(installation, evidence))
        };
        self.recovery.is_copy_blocked =
            find_blocked_copy(&installations.started, get_evidence).is_some();
        if installations
            .started
            .iter()
            .any(|(node, _)| answers.get(node) == Some(&None))
        {
            self.checker.coverage.count_event("recovery.repeated");
            self.start_recovery(attempt.nodes, attempt.end);
            return Ok(());
        }
        if installations.started.iter().all(is_installed) {
            if installations.waiting.is_empty() {
                return self.publish_history(installations, attempt.nodes, attempt.end);
            }
            self.checker.coverage.count_event("recovery.copy");
            installations.started.append(&mut installations.waiting);
        }
        let requests = installations.list_requests();
        self.send_round(attempt, requests);
        Ok(())
    }

    /// Returns `None` while a replica loads its disk.
    fn build_survey(&self) -> Option<Survey> {
        let revision = self.get_latest_revision();
        let mut answers = Vec::new();
        for (&node, evidence) in &self.recovery.answers {
            let evidence = evidence.clone();
            answers.push((
                node,
                evidence.filter(|it| it.voting_status != VotingStatus::Loading)?,
            ));
        }
        let mut survey = Survey::from_answers(revision.history_id, &revision.members, answers);
        if let Some((_, watermark)) = survey.find_highest_watermark() {
            let headers = self.checker.oracle.list_history(watermark.version);
            let heights = survey.list_missing_heights().into_iter();
            survey.older_headers = heights
                .map(|height| (height, headers[height as usize]))
                .collect();
        }
        // A rollback needs protocol 7. Beyond the tolerance, a run may end with the refusal instead.
        if self.now >= self.scenario.finalization_time
            && !self.checker.is_beyond_tolerance
            && let Some(height) = find_rollback_height(&survey)
        {
            let find_header = |(node, evidence): (NodeId, &ReplicaEvidence)| {
                let (_, earlier_headers) = evidence.headers.split_last()?;
                let header = earlier_headers
                    .iter()
                    .find(|it| it.get_height() == height)?;
                (self.checker.can_undo_commits(node, height)).then_some((node, *header))
            };
            survey.rollback_headers = survey.iter_replicas().filter_map(find_header).collect();
        }
        Some(survey)
    }

    /// Returns the requests that detach the voters or, once all are detached, install the history.
    fn act_on_survey(&mut self, attempt: &mut Attempt) -> Requests {
        let Some(survey) = self.build_survey() else {
            return Requests::new();
        };
        // The operator accepts every objection.
        let plan = plan_recovery(&survey, self.get_latest_revision().get_target_tolerance());
        self.recovery.plan_error = plan.as_ref().err().map(ToString::to_string);
        let Ok(plan) = plan else {
            return Requests::new();
        };
        self.recovery.is_unfinished = true;
        let nodes = BTreeSet::from_iter(plan.list_voters().into_iter().map(|(node, _)| node));
        let voters = survey.list_attached_replicas(&plan);
        if !voters.is_empty() {
            let voters = voters.into_iter();
            return voters
                .map(|(node, incarnation)| (node, RecoveryRequest::Detach { incarnation }))
                .collect();
        }
        self.recovery.may_lose_commits |= !self.checker.does_cover_commits(&nodes);
        self.recovery.objection_height = (plan.objections.iter())
            .any(|it| matches!(it, Objection::AbsentChild(_)))
            .then(|| self.checker.get_committed_version().height);
        if !survey.rollback_headers.is_empty() {
            self.checker.coverage.count_event("recovery.rollback");
        }
        let random_bytes = u128::from(self.random.draw_u64()).to_le_bytes();
        let history_id = self
            .get_latest_revision()
            .history_id
            .derive_child(random_bytes);
        self.trace_line(format_args!(
            "the recovery installs {history_id} at {} on {nodes:?}",
            plan.header.version
        ));
        let [started, waiting] = plan.list_installations(history_id);
        let installations = Installations {
            plan,
            history_id,
            started,
            waiting,
        };
        let requests = installations.list_requests();
        attempt.step = Step::Install(installations.into());
        requests
    }

    fn publish_history(
        &mut self,
        installations: &Installations,
        nodes: NodeSet,
        end: Timestamp,
    ) -> CheckResult {
        let Installations {
            plan,
            history_id,
            started,
            ..
        } = installations;
        self.trace_line(format_args!("the recovery publishes {history_id}"));
        let objection_height = self.recovery.objection_height.take();
        if !std::mem::take(&mut self.recovery.may_lose_commits) {
            self.checker
                .check_recovered_header(plan, objection_height)?;
        }
        self.recovery.is_unfinished = false;
        self.checker.coverage.count_event("recovery.published");
        self.checker.start_history(*history_id, plan, started)?;
        self.client
            .start_history(self.now, &self.checker.list_committed_headers());
        self.network.clear_archives();
        let mut next = self.get_latest_revision().clone();
        (next.history_id, next.members.min_tolerance) = (*history_id, plan.get_min_tolerance());
        for target in (next.members.targets.iter_mut()).chain(&mut next.members.parents) {
            target.is_recovered = true;
        }
        self.publish_targets(next, &NodeSet::Complement(nodes.into()), end);
        Ok(())
    }
}
