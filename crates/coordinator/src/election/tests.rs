//! Elections and admissions on disks that may be old. Every test proves P3.

use kiroa_protocol::{CLOCK_EPOCH_ORIGIN, HeartbeatId};
use kiroa_types::{Hash, Header};

use super::*;
use crate::{
    test_support::{
        EPOCH, create_genesis, create_report, create_session, create_status, create_topology,
    },
    timeouts::HEARTBEAT_INTERVAL,
};

const SHARD: NodeId = NodeId::Shard(0);
const STANDBY: NodeId = NodeId::Coordinator(1);
const VOTERS: [VotingStatus; 3] = [VotingStatus::Voting; 3];
const RESTARTED: [VotingStatus; 3] = [VotingStatus::Unverified; 3];
const ONE_EMPTY: [VotingStatus; 3] = [
    VotingStatus::Unverified,
    VotingStatus::Unverified,
    VotingStatus::Empty,
];

/// Coordinator 0, with replicas at the genesis that follow its demands.
struct Fixture {
    now: Timestamp,
    /// The Unix time at which `now` is zero.
    clock_offset: Duration,
    election: Election,
    replicas: Replicas,
    heartbeats: Heartbeats,
    commits: Commits,
    statuses: BTreeMap<NodeId, ReplicaStatus>,
    /// The nodes that answer, with the arguments of [`Election::observe_height`].
    answers: BTreeMap<NodeId, ((u64, bool), StateVersion)>,
    /// The first commit that `STANDBY` has stored.
    stored_commit: Option<StateVersion>,
    /// The headers that the replicas have on their disks, or `None` if they answer no query.
    stored_headers: Option<Vec<Header>>,
}

impl Fixture {
    fn new(standings: [VotingStatus; 3]) -> Self {
        let mut fixture = Self {
            now: Timestamp::ZERO,
            clock_offset: CLOCK_EPOCH_ORIGIN + Duration::from_secs(86_400),
            election: Election::new(0, 0),
            replicas: Replicas::new(create_topology()),
            heartbeats: Heartbeats::new(0),
            commits: Commits::new(create_genesis()),
            statuses: BTreeMap::new(),
            answers: [SHARD, STANDBY]
                .map(|it| (it, ((0, false), create_genesis().version)))
                .into(),
            stored_commit: None,
            stored_headers: Some(Vec::new()),
        };
        fixture.election.set_members(0..1, 0..2);
        fixture.restart_replicas(standings);
        fixture
    }

    fn restart_replicas(&mut self, standings: [VotingStatus; 3]) {
        let statuses = standings
            .into_iter()
            .cycle()
            .map(|voting_status| ReplicaStatus {
                voting_status,
                incarnation: self.heartbeats.get_next_sequence(),
                ..create_status(None)
            });
        self.statuses = create_topology().list_state_nodes().zip(statuses).collect();
    }

    fn answer_heartbeat(&mut self, id: HeartbeatId) {
        for (replica, status) in self.replicas.iter().zip(self.statuses.values_mut()) {
            (status.heartbeat, status.sequence) = (id, id.sequence);
            match self.election.get_demand(&self.replicas, replica) {
                Demand::Probe => continue,
                Demand::Lead {
                    start,
                    admitted_incarnation,
                    ..
                } if admitted_incarnation == Some(status.incarnation)
                    && get_watermark(status) <= start.height =>
                {
                    (status.voting_status, status.log_epoch) =
                        (VotingStatus::Voting, self.election.epoch);
                }
                _ => {}
            }
            status.promised_epoch = self.election.epoch;
        }
        for (&node, status) in &self.statuses {
            let height = self.commits.history().committed_height();
            self.election
                .observe_status(status, height, id.sequence + 1);
            (self.commits).observe_status(node, &mut status.clone(), self.election.is_leading());
            self.replicas
                .record_status(node, status.clone(), id.sequence + 1);
        }
    }

    fn answer_ancestor_queries(&mut self) {
        let Some(headers) = &self.stored_headers else {
            return;
        };
        for (node, version) in Vec::from_iter(self.election.iter_ancestor_queries()) {
            let report = AncestorReport {
                version,
                log_epoch: self.statuses[&node].log_epoch,
                is_committed: headers.iter().any(|it| it.version == version),
            };
            self.election.record_ancestor_report(node, report);
        }
    }

    fn run_seconds(&mut self, second_count: u64) {
        self.run_rounds(Duration::from_secs(second_count));
    }

    /// Runs until the election is won, for at most a second, and returns its epoch.
    #[track_caller]
    fn complete_election(&mut self) -> u64 {
        let deadline = self.now + Duration::from_secs(1);
        while !self.election.is_leading() {
            assert!(self.now < deadline, "the election did not end in 1 s");
            self.run_rounds(HEARTBEAT_INTERVAL);
        }
        self.election.epoch
    }

    fn run_rounds(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += HEARTBEAT_INTERVAL;
            let id = self.heartbeats.issue_id(self.now);
            let recipients = self.election.poll_height_recipients(self.now);
            self.answer_heartbeat(id);
            self.answer_ancestor_queries();
            let context = &mut ElectionContext {
                now: self.now,
                unix_time: self.clock_offset + self.now,
                lag: Duration::ZERO,
                latency: Duration::ZERO,
                is_quiet: true,
                replicas: &self.replicas,
                heartbeats: &mut self.heartbeats,
                commits: &mut self.commits,
            };
            for node in recipients {
                if let Some(&(epoch, version)) = self.answers.get(&node) {
                    self.election.observe_height(
                        context,
                        (node, id.sequence),
                        epoch,
                        (version, self.stored_commit.filter(|_| node == STANDBY)),
                    );
                }
            }
            self.election.advance(context);
        }
    }

    fn announce_first_block(&mut self, node: NodeId, epoch: u64) {
        self.answers
            .insert(node, ((epoch, false), create_session().derive_version()));
    }

    fn has_voter(&self) -> bool {
        self.statuses.values().any(is_voter)
    }

    #[track_caller]
    fn assert_stale_refusal(&mut self) {
        self.run_seconds(1);
        let refusal = self.election.get_refusal();
        assert!(
            matches!(
                refusal,
                Some(ApiError::StalePartition {
                    committed_height: 1,
                    ..
                })
            ),
            "{refusal:?}"
        );
    }
}

#[test]
fn deposed_leader_admits_no_old_disks_while_another_node_knows_a_later_block() {
    for (standings, witness) in [
        (ONE_EMPTY, SHARD),
        (ONE_EMPTY, STANDBY),
        (RESTARTED, STANDBY),
    ] {
        let mut fixture = Fixture::new(VOTERS);
        fixture.run_seconds(5);
        assert!(fixture.election.is_active());
        fixture.announce_first_block(witness, 5 * EPOCH);
        fixture.restart_replicas(standings);
        fixture.assert_stale_refusal();
        assert!(!fixture.has_voter());
    }
}

#[test]
fn trusted_disk_counts_in_no_commit_before_its_admission() {
    let mut fixture = Fixture::new(VOTERS);
    fixture.run_seconds(1);
    fixture
        .statuses
        .values_mut()
        .for_each(|it| it.is_vote_assumed = true);
    fixture.run_seconds(1);
    let epoch = fixture.election.epoch;
    assert!(
        fixture
            .replicas
            .iter()
            .all(|it| it.get_voting_status(epoch).is_none())
    );
}

#[test]
fn logged_block_is_adopted_only_if_it_is_the_one_that_a_shard_knows() {
    for is_rival in [false, true] {
        let (mut fixture, mut report) = (Fixture::new(ONE_EMPTY), create_report(&[1]));
        if is_rival {
            report.session.block_hash = Hash::digest(b"rival");
        }
        fixture
            .statuses
            .values_mut()
            .for_each(|it| it.versions.push(report.clone()));
        fixture.announce_first_block(SHARD, EPOCH);
        fixture.run_seconds(1);
        assert_eq!(fixture.has_voter(), !is_rival);
        let refusal = fixture.election.get_refusal();
        assert_eq!(
            matches!(refusal, Some(ApiError::Divergence { height: 1, .. })),
            is_rival
        );
    }
}

/// Only one replica of each partition has block 1, which `SHARD` knows to be committed. Those fail
/// during its adoption by the trusted ones, after which the shard reports the leader's watermark.
fn interrupt_adoption(is_epoch_logged: bool) -> Fixture {
    let mut fixture = Fixture::new(VOTERS);
    for (index, status) in fixture.statuses.values_mut().enumerate() {
        match index % 3 {
            0 => status.versions.push(create_report(&[1])),
            _ => status.is_vote_assumed = true,
        }
    }
    fixture.announce_first_block(SHARD, EPOCH);
    let epoch = fixture.complete_election();
    (fixture.answers).insert(SHARD, ((epoch, false), create_genesis().version));
    for status in fixture.statuses.values_mut().step_by(3) {
        status.voting_status = VotingStatus::Loading;
        if is_epoch_logged {
            status.log_epoch = epoch;
        }
    }
    fixture.election.step_down(0);
    fixture
}

#[test]
fn version_that_a_shard_knew_binds_the_election_after_an_interrupted_adoption() {
    for is_epoch_logged in [false, true] {
        let mut fixture = interrupt_adoption(is_epoch_logged);
        fixture.assert_stale_refusal();
        for shard_count in [2, 1] {
            fixture.election.set_members(0..shard_count, 0..2);
            fixture.assert_stale_refusal();
        }
        for status in fixture.statuses.values_mut().step_by(3) {
            status.voting_status = VotingStatus::Unverified;
        }
        fixture.complete_election();
    }
}

#[test]
fn version_that_a_shard_knew_binds_a_new_coordinator_after_an_interrupted_adoption() {
    let mut fixture = interrupt_adoption(false);
    let known_version = fixture.election.get_known_version();
    for status in fixture.statuses.values_mut() {
        status.announced_version = known_version.map(|it| (fixture.election.epoch, it));
    }
    fixture.election.known_heights = KnownHeights::default();
    fixture.election.set_members(0..1, 0..2);
    fixture.assert_stale_refusal();
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "drops the committed block")]
fn version_that_a_shard_knew_outlasts_a_restart_of_all_other_nodes_during_an_adoption() {
    let mut fixture = interrupt_adoption(false);
    fixture.election.known_heights = KnownHeights::default();
    fixture.election.set_members(0..1, 0..2);
    fixture.run_seconds(2);
    assert!(
        !fixture.election.is_leading(),
        "the election drops the committed block 1"
    );
}

#[test]
fn restarted_replicas_wait_for_the_standby_and_its_late_answer_ends_the_epoch() {
    for silent_seconds in [1, 5] {
        let mut fixture = Fixture::new(RESTARTED);
        fixture.answers.clear();
        fixture.run_seconds(silent_seconds);
        assert_eq!(fixture.election.is_leading(), silent_seconds == 5);
        fixture.announce_first_block(STANDBY, EPOCH);
        fixture.assert_stale_refusal();
    }
}

#[test]
fn quorum_with_an_empty_replica_waits_for_a_silent_node_until_it_is_reported_as_stopped() {
    for (node, is_leading) in [(SHARD, false), (STANDBY, false), (SHARD, true)] {
        let mut fixture = Fixture::new(VOTERS);
        fixture.run_seconds(is_leading.into());
        fixture.election.record_stopped_nodes(vec![node]);
        fixture.answers.remove(&node);
        fixture.restart_replicas(ONE_EMPTY);
        fixture.run_seconds(60);
        assert!(!fixture.has_voter());
        assert_eq!(fixture.election.list_awaited_nodes(), [node]);
        fixture.election.record_stopped_nodes(vec![node]);
        fixture.run_seconds(1);
        assert!(fixture.election.is_active() && fixture.statuses.values().all(is_voter));
    }
}

#[test]
fn leader_of_voters_elects_above_the_epoch_that_a_late_shard_follows() {
    for (epoch, is_revision_unknown) in [(9 * EPOCH, false), (2 * EPOCH, true)] {
        let mut fixture = Fixture::new(VOTERS);
        fixture.answers.clear();
        fixture.run_seconds(5);
        assert_eq!(fixture.election.epoch, 2 * EPOCH);
        fixture.answers.insert(
            SHARD,
            ((epoch, is_revision_unknown), create_genesis().version),
        );
        fixture.run_seconds(1);
        assert!(fixture.election.is_active());
        assert_eq!(fixture.election.epoch, epoch + EPOCH);
    }
}

#[test]
fn collected_versions_end_when_another_coordinator_wins() {
    let mut fixture = Fixture::new(RESTARTED);
    fixture.announce_first_block(STANDBY, EPOCH);
    fixture.assert_stale_refusal();
    // The standby restarts, leads an epoch on the old disks, and fails.
    fixture.answers.remove(&STANDBY);
    for status in fixture.statuses.values_mut() {
        (status.promised_epoch, status.log_epoch) = (5 * EPOCH + 1, 5 * EPOCH + 1);
        status.is_leader_silent = true;
    }
    fixture.run_seconds(5);
    assert!(fixture.election.is_active());
}

#[test]
fn version_that_only_a_replica_has_heard_of_binds_a_quorum_with_an_empty_replica() {
    for standings in [ONE_EMPTY, RESTARTED] {
        let mut fixture = Fixture::new(standings);
        let lagging = fixture.statuses.values_mut().next().unwrap();
        lagging.announced_version = Some((EPOCH, create_session().derive_version()));
        if standings == ONE_EMPTY {
            fixture.assert_stale_refusal();
        } else {
            fixture.run_seconds(1);
            assert!(fixture.election.is_active());
        }
    }
}

#[test]
fn version_that_a_replica_has_heard_of_binds_no_quorum_after_a_later_recovery() {
    for leader_epoch in [EPOCH, EPOCH + RECOVERY_EPOCH_STEP] {
        let mut fixture = Fixture::new(ONE_EMPTY);
        for status in fixture.statuses.values_mut() {
            status.promised_epoch += RECOVERY_EPOCH_STEP;
            if has_state(status) {
                status.log_epoch += RECOVERY_EPOCH_STEP;
            } else {
                status.announced_version = Some((leader_epoch, create_session().derive_version()));
            }
        }
        if leader_epoch == EPOCH {
            fixture.complete_election();
        } else {
            fixture.assert_stale_refusal();
        }
    }
}

#[test]
fn replicas_that_never_followed_a_leader_are_bound_by_the_version_of_a_shard() {
    let mut fixture = Fixture::new(RESTARTED);
    (fixture.statuses.values_mut()).for_each(|status| status.log_epoch = 0);
    fixture.announce_first_block(SHARD, EPOCH);
    fixture.assert_stale_refusal();
}

#[test]
fn stored_commit_of_a_standby_binds_only_replicas_that_never_followed_a_leader() {
    for standings in [RESTARTED, ONE_EMPTY] {
        for log_epoch in [0, EPOCH] {
            let mut fixture = Fixture::new(standings);
            (fixture.statuses.values_mut()).for_each(|status| status.log_epoch = log_epoch);
            fixture.stored_commit = Some(create_session().derive_version());
            if log_epoch == 0 {
                fixture.assert_stale_refusal();
                fixture.stored_commit = None;
            }
            fixture.complete_election();
        }
    }
}

/// Only the first partition has followed the recovery, and it has not logged the last header.
#[test]
fn refused_election_keeps_no_watermark_that_a_recovery_has_given_up() {
    let mut fixture = Fixture::new(VOTERS);
    // The second partition has a recovered log, a lagging one and one with a given-up block.
    for (index, status) in fixture.statuses.values_mut().enumerate() {
        status.promised_epoch += RECOVERY_EPOCH_STEP;
        match index {
            0..=3 => status.log_epoch += RECOVERY_EPOCH_STEP,
            4 => status.is_vote_assumed = true,
            _ => status.headers = create_headers(b"block", 1),
        }
    }
    fixture.statuses.values_mut().nth(3).unwrap().voting_status = VotingStatus::Loading;
    fixture.assert_stale_refusal();
    fixture.statuses.values_mut().nth(3).unwrap().voting_status = VotingStatus::Unverified;
    fixture.complete_election();
    assert_eq!(fixture.commits.history().committed_height(), 0);
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "StalePartition")]
fn election_that_no_log_has_recorded_keeps_no_given_up_watermark() {
    use VotingStatus::{Loading, Unverified, Voting};
    let mut fixture = Fixture::new([Unverified, Voting, Voting]);
    for (index, status) in fixture.statuses.values_mut().enumerate() {
        status.promised_epoch += RECOVERY_EPOCH_STEP;
        match index % 3 {
            0 => status.log_epoch += RECOVERY_EPOCH_STEP,
            1 => status.is_vote_assumed = true,
            _ => status.headers = create_headers(b"block", 1),
        }
    }
    fixture.run_rounds(HEARTBEAT_INTERVAL);
    for status in fixture.statuses.values_mut().step_by(3) {
        status.voting_status = Loading;
    }
    fixture.complete_election();
    for status in fixture.statuses.values_mut().step_by(3) {
        status.voting_status = Unverified;
    }
    fixture.election.step_down(1);
    fixture.run_seconds(2);
    assert_eq!(fixture.election.get_refusal(), None);
}

#[test]
fn election_after_an_interrupted_recovery_takes_the_watermark_of_each_best_log() {
    let mut fixture = Fixture::new(VOTERS);
    let header = Header {
        version: create_session().derive_version(),
        block_hash: create_session().block_hash,
        ..create_genesis()
    };
    for (&node, status) in &mut fixture.statuses {
        status.promised_epoch += RECOVERY_EPOCH_STEP;
        if matches!(node, NodeId::State { partition: 0, .. }) {
            status.log_epoch += RECOVERY_EPOCH_STEP;
            status.versions.push(create_report(&[1]));
        } else {
            status.headers.push(header);
        }
        fixture.commits.observe_status(node, status, false);
    }
    fixture.run_seconds(1);
    assert_eq!(fixture.election.get_refusal(), None);
    assert_eq!(fixture.commits.history().committed(), &header);
}

/// Returns the epoch of `recovery_count` consecutive recoveries, and a cluster with the disks from
/// before them, whose clock starts when the last one is won.
fn restore_disks_after_recoveries(recovery_count: usize) -> (u64, Fixture) {
    let (mut epoch, mut clock_offset) = (EPOCH, Fixture::new(ONE_EMPTY).clock_offset);
    for _ in 0..recovery_count {
        let mut fixture = Fixture {
            clock_offset,
            ..Fixture::new(ONE_EMPTY)
        };
        for status in fixture.statuses.values_mut() {
            (status.promised_epoch, status.log_epoch) = (epoch, epoch);
        }
        epoch = fixture.complete_election();
        clock_offset += fixture.now;
    }
    (
        epoch,
        Fixture {
            clock_offset,
            ..Fixture::new(ONE_EMPTY)
        },
    )
}

#[test]
fn recovery_supersedes_earlier_recoveries_that_none_of_its_logs_has_recorded() {
    for (recovery_count, is_promised) in [(1, false), (1, true), (10, false)] {
        let (earlier_epoch, mut fixture) = restore_disks_after_recoveries(recovery_count);
        if is_promised {
            (fixture.statuses.values_mut()).for_each(|it| it.promised_epoch = earlier_epoch);
        }
        assert!(precedes_recovery(
            earlier_epoch,
            fixture.complete_election()
        ));
    }
}

#[test]
fn recovery_with_a_wrong_clock_completes_and_supersedes_its_own_logs() {
    let (log_epoch, _) = restore_disks_after_recoveries(1);
    for clock_offset in [Duration::ZERO, CLOCK_EPOCH_ORIGIN, CLOCK_EPOCH_ORIGIN * 9] {
        let mut fixture = Fixture {
            clock_offset,
            ..Fixture::new(ONE_EMPTY)
        };
        for status in fixture.statuses.values_mut() {
            (status.promised_epoch, status.log_epoch) = (log_epoch, log_epoch);
        }
        assert!(precedes_recovery(log_epoch, fixture.complete_election()));
    }
}

#[test]
fn recoveries_with_a_clock_behind_their_logs_have_distinct_epochs_above_every_promise() {
    let (log_epoch, _) = restore_disks_after_recoveries(1);
    for promised_epoch in [log_epoch, log_epoch + 9 * RECOVERY_EPOCH_STEP] {
        let mut epochs = [1, 2].map(|incarnation| {
            let mut fixture = Fixture::new(ONE_EMPTY);
            (fixture.clock_offset, fixture.election.incarnation) = (Duration::ZERO, incarnation);
            for status in fixture.statuses.values_mut() {
                (status.promised_epoch, status.log_epoch) = (promised_epoch, log_epoch);
                status.promise_incarnation = Some(incarnation);
            }
            fixture.complete_election()
        });
        epochs.sort_unstable();
        assert!(precedes_recovery(promised_epoch, epochs[0]));
        assert!(precedes_recovery(epochs[0], epochs[1]));
    }
}

/// Returns the genesis and `height` headers of the chain that `seed` selects.
fn create_headers(seed: &[u8], height: usize) -> Vec<Header> {
    let block_hash = Hash::digest(seed);
    let create_child = |parent: &Header| {
        Some(Header {
            version: parent.version.derive_child(&block_hash),
            block_hash,
            ..*parent
        })
    };
    Vec::from_iter(std::iter::successors(Some(create_genesis()), create_child).take(height + 1))
}

/// Returns a cluster whose replicas follow two recoveries. The first `higher_count` of each
/// partition have the higher epoch and `higher_headers`. The others have block 1 in their logs,
/// with its header if `is_header_logged`.
fn create_rival_recoveries(
    standings: [VotingStatus; 3],
    (higher_count, higher_headers): (usize, &[Header]),
    is_header_logged: bool,
) -> Fixture {
    let mut fixture = Fixture::new(standings);
    for (index, status) in fixture.statuses.values_mut().enumerate() {
        status.log_epoch += RECOVERY_EPOCH_STEP;
        if index % 3 < higher_count {
            status.log_epoch += RECOVERY_EPOCH_STEP;
            status.headers = higher_headers.to_vec();
        } else if is_header_logged {
            status.headers = create_headers(b"block", 1);
        } else {
            status.versions.push(create_report(&[1]));
        }
        status.promised_epoch = status.log_epoch;
    }
    fixture.run_seconds(2);
    fixture
}

#[test]
fn recovery_replaces_a_block_of_another_one_only_if_a_majority_follows_it() {
    let rival = create_headers(b"rival", 5);
    // The higher epoch has no block, a rival block, or only headers above that height.
    for headers in [&rival[..1], &rival[..2], &rival[3..]] {
        for is_header_logged in [false, true] {
            let fixture = create_rival_recoveries(RESTARTED, (2, headers), is_header_logged);
            assert!(fixture.has_voter());
            let fixture = create_rival_recoveries(RESTARTED, (1, headers), is_header_logged);
            assert!(!fixture.has_voter());
            let refusal = fixture.election.get_refusal().unwrap().to_string();
            assert!(refusal.contains("follow different recoveries"), "{refusal}");
        }
    }
}

#[test]
fn recovery_without_a_majority_is_followed_only_if_it_continues_the_other_logs() {
    for standings in [RESTARTED, ONE_EMPTY] {
        for (seed, is_continued) in [(b"block", true), (b"rival", false)] {
            let fixture = create_rival_recoveries(standings, (1, &create_headers(seed, 2)), true);
            assert_eq!(fixture.election.is_active(), is_continued);
        }
    }
}

#[test]
fn majorities_below_the_recent_headers_follow_a_recovery_whose_log_confirms_their_version() {
    for (seed, is_continued) in [(b"block", true), (b"rival", false)] {
        let (mut fixture, headers) = (Fixture::new(RESTARTED), create_headers(seed, 5));
        for (index, status) in fixture.statuses.values_mut().enumerate() {
            status.log_epoch += RECOVERY_EPOCH_STEP;
            status.headers = create_headers(b"block", 1);
            if index % 3 == 0 {
                status.log_epoch += RECOVERY_EPOCH_STEP;
                status.headers = headers[3..].to_vec();
            }
            status.promised_epoch = status.log_epoch;
        }
        fixture.stored_headers = None;
        fixture.run_seconds(2);
        assert_eq!(fixture.election.get_refusal(), None);
        assert!(!fixture.has_voter());
        fixture.stored_headers = Some(headers);
        fixture.run_seconds(1);
        assert_eq!(fixture.election.is_active(), is_continued);
        assert_eq!(fixture.election.get_refusal().is_none(), is_continued);
    }
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "drops the only copy")]
fn wrong_clock_and_a_lost_disk_drop_no_block_whose_header_is_unlogged() {
    let fixture = create_rival_recoveries(ONE_EMPTY, (1, &create_headers(b"rival", 1)), false);
    assert!(
        !fixture.election.is_leading(),
        "the election drops the only copy of block 1"
    );
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "follow different recoveries")]
fn replica_that_returns_during_the_catch_up_of_a_second_recovery_stops_no_election() {
    use VotingStatus::{Loading, Unverified, Voting};
    let mut fixture = Fixture::new([Voting, Voting, Loading]);
    let first_epoch = EPOCH + RECOVERY_EPOCH_STEP;
    for status in fixture.statuses.values_mut() {
        (status.log_epoch, status.promised_epoch) = (first_epoch, first_epoch);
        status.is_vote_assumed = is_voter(status);
    }
    let second_epoch = fixture.complete_election();
    for (index, status) in fixture.statuses.values_mut().enumerate() {
        if index % 3 == 0 {
            status.log_epoch = second_epoch;
        } else if index % 3 == 2 {
            (status.voting_status, status.headers) = (Unverified, create_headers(b"block", 1));
        }
    }
    // A slow adoption ends when the available replicas change.
    fixture.election.repeat_election(0);
    fixture.run_seconds(2);
    assert_eq!(fixture.election.get_refusal(), None);
}

#[test]
fn leader_recovers_in_a_new_epoch_if_only_an_assumed_quorum_confirms_its_own() {
    for (standings, is_vote_assumed) in [(ONE_EMPTY, false), (VOTERS, true)] {
        for is_partition_late in [false, true] {
            let mut fixture = Fixture::new(VOTERS);
            fixture.run_seconds(1);
            // A successor may have led this epoch on the missing disks.
            let successor_epoch = fixture.election.epoch + EPOCH;
            fixture.restart_replicas(standings);
            for (index, status) in fixture.statuses.values_mut().enumerate() {
                status.is_vote_assumed = is_vote_assumed;
                if is_partition_late && index > 3 {
                    status.voting_status = VotingStatus::Loading;
                }
            }
            fixture.run_seconds(2);
            for (index, status) in fixture.statuses.values_mut().enumerate() {
                if status.voting_status == VotingStatus::Loading {
                    status.voting_status = standings[index % 3];
                }
            }
            fixture.run_seconds(1);
            assert!(precedes_recovery(
                successor_epoch,
                fixture.complete_election()
            ));
        }
    }
}

/// Admitted replicas would be a verified quorum, for this leader and for any later one.
#[test]
fn leader_without_a_verified_quorum_admits_no_replica_until_every_partition_has_a_quorum() {
    for standings in [RESTARTED, ONE_EMPTY] {
        for late_status in [VotingStatus::Unverified, VotingStatus::Empty] {
            let mut fixture = Fixture::new(VOTERS);
            fixture.run_seconds(1);
            let epoch = fixture.election.epoch;
            fixture.restart_replicas(standings);
            fixture.statuses.values_mut().nth(2).unwrap().voting_status = VotingStatus::Loading;
            fixture.run_seconds(10);
            assert!(!fixture.has_voter());
            fixture.statuses.values_mut().nth(2).unwrap().voting_status = late_status;
            fixture.run_seconds(2);
            assert!(fixture.election.is_active() && fixture.statuses.values().all(is_voter));
            match (standings, late_status) {
                (RESTARTED, VotingStatus::Unverified) => assert_eq!(fixture.election.epoch, epoch),
                _ => assert!(precedes_recovery(epoch, fixture.election.epoch)),
            }
        }
    }
}

/// The voter may have been cut off with this leader while its peers followed a successor.
#[test]
fn complete_partition_with_one_voter_admits_no_replica_while_another_has_no_quorum() {
    use VotingStatus::{Loading, Unverified};
    let mut fixture = Fixture::new(VOTERS);
    fixture.run_seconds(1);
    let voter = fixture.statuses.pop_first();
    fixture.restart_replicas(RESTARTED);
    fixture.statuses.extend(voter);
    for (loaded_count, expected_voter_count) in [(0, 1), (2, 1), (3, 6)] {
        for (index, status) in fixture.statuses.values_mut().skip(3).enumerate() {
            status.voting_status = if index < loaded_count {
                Unverified
            } else {
                Loading
            };
        }
        fixture.run_seconds(10);
        let voters = fixture.statuses.values().filter(|it| is_voter(it));
        assert_eq!(voters.count(), expected_voter_count);
    }
    assert_eq!(fixture.election.election_count(), 1);
}

#[test]
fn verified_quorum_of_one_partition_admits_the_replicas_of_a_partition_without_a_quorum() {
    let mut fixture = Fixture::new(VOTERS);
    fixture.run_seconds(1);
    let voters = fixture.statuses.clone().into_iter().skip(3);
    fixture.restart_replicas(RESTARTED);
    fixture.statuses.extend(voters);
    fixture.statuses.values_mut().nth(2).unwrap().voting_status = VotingStatus::Loading;
    fixture.run_seconds(1);
    assert!(fixture.statuses.values().take(2).all(is_voter));
    assert_eq!(fixture.election.election_count(), 1);
}

#[test]
fn epoch_is_confirmed_by_one_verified_majority_or_by_every_replica() {
    use VotingStatus::Loading;
    for (standings, is_vote_assumed, is_other_partition_up, expected) in [
        (VOTERS, false, false, true),
        (VOTERS, true, false, false),
        (VOTERS, true, true, false),
        (ONE_EMPTY, false, true, false),
        (RESTARTED, false, false, false),
        (RESTARTED, false, true, true),
    ] {
        let mut fixture = Fixture::new(standings);
        for (index, status) in fixture.statuses.values_mut().enumerate() {
            status.is_vote_assumed = is_vote_assumed;
            if index >= 3 && !is_other_partition_up {
                status.voting_status = Loading;
            }
        }
        fixture.run_rounds(HEARTBEAT_INTERVAL);
        assert_eq!(
            fixture.replicas.confirms_epoch(EPOCH, 0),
            expected,
            "{standings:?}, {is_vote_assumed}, {is_other_partition_up}"
        );
    }
}

#[test]
fn slow_adoption_excludes_its_only_source_only_beside_a_verified_majority() {
    for is_vote_assumed in [false, true] {
        let mut fixture = Fixture::new(VOTERS);
        for (index, status) in fixture.statuses.values_mut().enumerate() {
            match index % 3 {
                0 => status.versions.push(create_report(&[1])),
                _ => status.is_vote_assumed = is_vote_assumed,
            }
        }
        fixture.run_seconds(10);
        let (Role::Adopting { start, .. } | Role::Active { start }) = fixture.election.role else {
            panic!("the coordinator does not lead");
        };
        assert_eq!(start.height, u64::from(is_vote_assumed));
    }
}

/// Returns a recovered cluster at the genesis, in which the first replica is a peer's copy of height
/// 1 without a log epoch. It appears after `second_count` seconds.
fn return_copy_after_recovery(standings: [VotingStatus; 3], second_count: u64) -> Fixture {
    let mut fixture = Fixture::new(standings);
    for status in fixture.statuses.values_mut() {
        status.log_epoch += RECOVERY_EPOCH_STEP;
        status.promised_epoch = status.log_epoch;
    }
    fixture.run_seconds(second_count);
    *fixture.statuses.values_mut().next().unwrap() = ReplicaStatus {
        incarnation: u64::MAX,
        voting_status: VotingStatus::Unverified,
        log_epoch: 0,
        headers: create_headers(b"block", 1),
        ..create_status(None)
    };
    fixture.run_seconds(2);
    fixture
}

#[test]
fn copy_of_given_up_blocks_does_not_stop_the_voters_of_a_recovery() {
    for second_count in [0, 1] {
        let fixture = return_copy_after_recovery(VOTERS, second_count);
        assert!(fixture.election.is_active());
        assert_eq!(fixture.election.election_count(), 1);
        assert_eq!(fixture.commits.history().committed_height(), 0);
    }
}

#[test]
fn watermark_of_a_copy_binds_restarted_replicas_until_they_hold_it() {
    let mut fixture = return_copy_after_recovery(RESTARTED, 0);
    fixture.assert_stale_refusal();
    (fixture.statuses.values_mut().skip(1)).for_each(|it| it.versions.push(create_report(&[1])));
    fixture.complete_election();
    assert_eq!(fixture.commits.history().committed_height(), 1);
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "StalePartition")]
fn copy_of_given_up_blocks_does_not_stop_a_restart_of_every_replica() {
    let fixture = return_copy_after_recovery(RESTARTED, 0);
    assert_eq!(fixture.election.get_refusal(), None);
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "follow different recoveries")]
fn replica_with_given_up_blocks_and_a_higher_epoch_stops_no_commits() {
    let fixture = create_rival_recoveries(RESTARTED, (1, &create_headers(b"rival", 1)), true);
    assert_eq!(fixture.election.get_refusal(), None);
    assert!(fixture.election.is_active());
}
