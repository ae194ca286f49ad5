use kiroa_protocol::{Body, Build, ShardStatus, SliceProgress, SliceReport, api::RunPlacement};
use kiroa_types::{BlockContext, BuildId, Hash};

use super::*;
use crate::test_support::{EPOCH, create_genesis, create_replicas};

const SHARD_COUNT: u16 = 4;

fn create_build() -> Build {
    Build {
        has_compact_records: true,
        ..Build::default()
    }
}

/// A pipeline whose shards answer every poll, but have lost all of their assignments.
struct Fixture {
    pipeline: Pipeline,
    health: Health,
}

impl Fixture {
    fn new(options: CoordinatorOptions) -> Self {
        let mut pipeline = Pipeline::new(options, 1);
        pipeline.start_epoch(EPOCH);
        let health = Health::new(create_build(), SHARD_COUNT, &Default::default());
        Self { pipeline, health }
    }

    /// Adds a manifest of `run_count` runs on shard 0, and returns its version.
    fn insert_manifest(&mut self, base: StateVersion, name: u8, run_count: usize) -> StateVersion {
        self.insert_proposal(base, name, run_count, RunSource::Sender)
    }

    fn insert_proposal(
        &mut self,
        base: StateVersion,
        name: u8,
        run_count: usize,
        source: RunSource,
    ) -> StateVersion {
        let run = RunPlacement {
            digest: Hash::ZERO,
            is_whole_batch: false,
            transaction_count: 1,
            byte_count: 1,
            shard: Some(0),
        };
        let block = SubmittedBlock {
            context: BlockContext {
                height: base.height + 1,
                fee_recipient: Default::default(),
            },
            hash: Hash::digest(&[name]),
            runs: vec![run; run_count],
            source,
            parent_lineage: None,
        };
        let id = (self.pipeline).insert_block(Timestamp::ZERO, base, block, false);
        id.unwrap().derive_version()
    }

    fn advance_pipeline(&mut self, now: Timestamp) {
        self.advance_with_statuses(now, |_, _| {});
    }

    /// As [`Self::advance_pipeline`], after `edit_status` has changed each shard's answer.
    fn advance_with_statuses(
        &mut self,
        now: Timestamp,
        edit_status: impl Fn(u16, &mut ShardStatus),
    ) {
        let replicas = &create_replicas(Default::default());
        for shard in 0..SHARD_COUNT {
            let mut status = ShardStatus {
                epoch: EPOCH,
                revision: self
                    .pipeline
                    .publish_live_attempts(Default::default())
                    .revision,
                build: create_build(),
                ..ShardStatus::default()
            };
            edit_status(shard, &mut status);
            self.health.record_status(shard, status, replicas);
        }
        let context = &mut PipelineContext {
            now,
            epoch: EPOCH,
            replicas,
            health: &mut self.health,
            commits: &mut Commits::new(create_genesis(), Default::default()),
            heartbeats: &mut Heartbeats::new(1),
            outbox: &mut Outbox::default(),
        };
        self.pipeline.advance(true, context);
    }
}

#[test]
fn finalizing_a_preloaded_proposal_notifies_its_shards_at_once() {
    let mut fixture = Fixture::new(CoordinatorOptions::default());
    let version = fixture.insert_proposal(create_genesis().version, 0, 1, RunSource::Preloaded);
    fixture.advance_pipeline(Timestamp::ZERO);
    let pipeline = &mut fixture.pipeline;
    pipeline.attempts.send_assignments(
        Timestamp::ZERO,
        &crate::test_support::create_replicas(Default::default()),
        &mut Outbox::default(),
    );
    assert!(!pipeline.attempts.has_unsent_assignments());
    pipeline.finalize_version(Timestamp::ZERO, version).unwrap();
    assert!(pipeline.attempts.has_unsent_assignments());
}

#[test]
fn window_is_bounded_in_slices() {
    for (run_count, expected_count) in [(4, 40), (256, 4)] {
        let mut fixture = Fixture::new(CoordinatorOptions::default());
        let mut tip = create_genesis().version;
        for name in 0..40 {
            tip = fixture.insert_manifest(tip, name, run_count);
            (fixture.pipeline.finalize_version(Timestamp::ZERO, tip)).unwrap();
            fixture
                .pipeline
                .window
                .record_execution(Timestamp::ZERO, 40, false);
        }
        fixture.advance_pipeline(Timestamp::ZERO);
        assert_eq!(fixture.pipeline.attempts.iter().count(), expected_count);
    }
}

#[test]
fn unexecuted_proposals_are_bounded_in_slices() {
    for (run_count, expected_count) in [(4, 16), (256, 4)] {
        let mut fixture = Fixture::new(CoordinatorOptions::default());
        for name in 0..16 {
            fixture.insert_manifest(create_genesis().version, name, run_count);
        }
        fixture.advance_pipeline(Timestamp::ZERO);
        assert_eq!(fixture.pipeline.attempts.iter().count(), expected_count);
    }
}

/// No run of the earlier proposals ever arrives. They form one chain, or are rivals.
#[test]
fn proposals_that_cannot_execute_leave_the_window() {
    for (is_chain, proposal_count, max_delay_ms) in [(true, 15, 0), (false, 4, 2000)] {
        let mut fixture = Fixture::new(CoordinatorOptions::default());
        let mut base = create_genesis().version;
        for name in 0..proposal_count {
            let version = fixture.insert_manifest(base, name, 256);
            base = if is_chain { version } else { base };
        }
        let rival = fixture.insert_manifest(create_genesis().version, proposal_count, 1);
        let id = fixture.pipeline.sessions.find_session(rival).unwrap().id();
        let is_started = (0..=max_delay_ms).step_by(10).any(|time| {
            fixture.advance_pipeline(Duration::from_millis(time));
            fixture.pipeline.attempts.get(&id).is_some()
        });
        assert!(is_started, "is_chain = {is_chain}");
    }
}

#[test]
fn backups_for_lost_assignments_need_no_credit() {
    let mut fixture = Fixture::new(CoordinatorOptions {
        backup_burst_bytes: 0,
        ..CoordinatorOptions::default()
    });
    for name in 0..16 {
        fixture.insert_manifest(create_genesis().version, name, 1);
    }
    for step in 0..25 {
        fixture.advance_pipeline(Duration::from_millis(10) * step);
    }
    let attempts = fixture.pipeline.attempts.iter();
    let repaired = attempts.filter(|attempt| !attempt.assignment().backups.is_empty());
    assert_eq!(repaired.count(), 16);
}

#[test]
fn serial_executor_gets_a_backup_with_the_late_slice_of_its_shard() {
    let mut fixture = Fixture::new(CoordinatorOptions::default());
    let version = fixture.insert_manifest(create_genesis().version, 0, 2);
    fixture.advance_pipeline(Timestamp::ZERO);
    fixture.confirm_run(version, 1);
    for step in 1..=10 {
        fixture.advance_pipeline(Duration::from_millis(10) * step);
    }
    let attempt = fixture.pipeline.attempts.iter().next().unwrap();
    let backups = attempt.assignment().backups.iter();
    let slices = Vec::from_iter(backups.map(|it| it.slice));
    assert_eq!(slices, [1, kiroa_protocol::SERIAL_SLICE]);
}

#[test]
fn retried_block_does_not_wait_for_later_manifests_without_runs() {
    let mut fixture = Fixture::new(CoordinatorOptions::default());
    let mut tip = create_genesis().version;
    for name in 0..20 {
        tip = fixture.insert_manifest(tip, name, 2);
        (fixture.pipeline.finalize_version(Timestamp::ZERO, tip)).unwrap();
    }
    // A block is planned only after every block that reads below it.
    let lowest = fixture.pipeline.sessions.iter().next().unwrap().id();
    for expected_count in [4, 1] {
        fixture.advance_pipeline(Timestamp::ZERO);
        let Pipeline {
            attempts, sessions, ..
        } = &mut fixture.pipeline;
        let readers = (attempts.iter()).filter(|it| it.live().read_version.height < lowest.height);
        assert_eq!(readers.count(), expected_count);
        attempts.retire_attempt(&lowest, sessions);
    }
}

#[test]
fn chain_is_retried_once_a_later_block_has_lost_its_assignment() {
    let mut fixture = Fixture::new(CoordinatorOptions::default());
    let mut tip = create_genesis().version;
    for name in 0..20 {
        tip = fixture.insert_manifest(tip, name, 2);
        (fixture.pipeline.finalize_version(Timestamp::ZERO, tip)).unwrap();
    }
    fixture.advance_pipeline(Timestamp::ZERO);
    let attempts = &mut fixture.pipeline.attempts;
    let tag = attempts.iter().next().unwrap().get_tag();
    for slice in 0..2 {
        let body = Body::Summary {
            slice,
            summary: Default::default(),
            run_bytes: 1,
        };
        let message = (NodeId::Shard(0), Envelope::new(tag, body));
        attempts.handle_envelope(Timestamp::ZERO, message, 1, &mut Outbox::default());
    }
    for step in 0..25 {
        fixture.advance_pipeline(Duration::from_millis(10) * step);
    }
    let attempt = fixture.pipeline.attempts.get(&tag.session).unwrap();
    assert_ne!(attempt.get_tag(), tag);
}

impl Fixture {
    /// Lets shard 0 summarize the only run of the block at `version`, which has `run_bytes`.
    fn confirm_run(&mut self, version: StateVersion, run_bytes: u32) {
        let body = Body::Summary {
            slice: 0,
            summary: Default::default(),
            run_bytes,
        };
        self.deliver_body(version, body);
    }

    /// Delivers `body` from shard 0 in the attempt of the block at `version`.
    fn deliver_body(&mut self, version: StateVersion, body: Body) {
        let id = self.pipeline.sessions.find_session(version).unwrap().id();
        let tag = self.pipeline.attempts.get(&id).unwrap().get_tag();
        self.run_step(|pipeline, context| {
            pipeline.handle_envelope(NodeId::Shard(0), Envelope::new(tag, body), context);
        });
    }

    fn run_step(&mut self, step: impl FnOnce(&mut Pipeline, &mut PipelineContext<'_>)) {
        let context = &mut PipelineContext {
            now: Timestamp::ZERO,
            epoch: EPOCH,
            replicas: &create_replicas(Default::default()),
            health: &mut self.health,
            commits: &mut Commits::new(create_genesis(), Default::default()),
            heartbeats: &mut Heartbeats::new(1),
            outbox: &mut Outbox::default(),
        };
        step(&mut self.pipeline, context);
    }
}

/// The shard may have evicted the batches, or restarted, since it summarized them.
#[test]
fn manifest_with_batch_summaries_stays_replaceable_until_every_run_is_verified() {
    let mut fixture = Fixture::new(CoordinatorOptions::default());
    let version = fixture.insert_manifest(create_genesis().version, 0, 2);
    fixture.advance_pipeline(Timestamp::ZERO);
    let pipeline = &mut fixture.pipeline;
    let id = pipeline.sessions.find_session(version).unwrap().id();
    // The effects of `apply_batch_summaries`.
    (0..2).for_each(|slice| (pipeline.attempts.get_mut(&id).unwrap()).mark_summarized(slice));
    fixture.run_step(|pipeline, context| pipeline.handle_event(Event::Confirmed(id), context));
    let is_replaceable = |fixture: &Fixture| {
        let session = fixture.pipeline.sessions.find_session(version).unwrap();
        session.find_claim_time().is_some()
    };
    for slice in 0..2 {
        assert!(is_replaceable(&fixture), "slice {slice} is not verified");
        let body = Body::Verified {
            slice,
            transaction_nanoseconds: 1,
        };
        fixture.deliver_body(version, body);
    }
    assert!(!is_replaceable(&fixture));
}

#[test]
fn contradicting_manifests_take_turns_until_shards_confirm_one() {
    let mut fixture = Fixture::new(CoordinatorOptions::default());
    let base = create_genesis().version;
    let version = fixture.insert_manifest(base, 0, 1);
    let session = fixture.pipeline.sessions.find_session(version).unwrap();
    let (id, mut block) = (session.id(), session.block().clone());
    block.runs[0].transaction_count = 2;
    (fixture
        .pipeline
        .insert_block(Timestamp::ZERO, base, block, false))
    .unwrap();
    for (index, expected_count) in [1, 2, 1, 1, 1].into_iter().enumerate() {
        fixture.advance_pipeline(Timestamp::ZERO);
        let attempt = fixture.pipeline.attempts.get(&id).unwrap();
        assert_eq!(
            attempt.live().transaction_count,
            expected_count,
            "attempt {index}"
        );
        if index == 2 {
            fixture.confirm_run(version, 1);
        }
        (fixture.pipeline.attempts).retire_attempt(&id, &fixture.pipeline.sessions);
    }
}

#[test]
fn proposal_whose_confirmed_size_exceeds_the_byte_limit_gets_busy_with_its_descendants() {
    let mut fixture = Fixture::new(CoordinatorOptions::default());
    let mut versions = vec![create_genesis().version];
    for name in 0..12 {
        versions.push(fixture.insert_manifest(versions[usize::from(name)], name, 1));
    }
    fixture.advance_pipeline(Timestamp::ZERO);
    for &version in &versions[1..=9] {
        fixture.confirm_run(version, 63 << 20);
    }
    for session in fixture.pipeline.sessions.iter() {
        let is_busy = matches!(session.content_error(), Some(ApiError::Busy { .. }));
        assert_eq!(is_busy, session.id().height > 8);
    }
    assert!(fixture.pipeline.remove_invalid_proposals());
    assert_eq!(fixture.pipeline.sessions.iter().len(), 8);
}

#[test]
fn run_that_its_sender_has_not_supplied_does_not_move_the_block_to_another_build() {
    for other_build_count in [1, 2, 3] {
        let mut fixture = Fixture::new(CoordinatorOptions::default());
        let version = fixture.insert_manifest(create_genesis().version, 0, 1);
        (fixture.pipeline.finalize_version(Timestamp::ZERO, version)).unwrap();
        let mut builds = std::collections::BTreeSet::new();
        for step in 0..500 {
            let slices = fixture.report_missing_runs();
            let now = Duration::from_millis(10) * step;
            fixture.advance_with_statuses(now, |shard, status| {
                status.build.id = BuildId((shard < other_build_count).into());
                status.slices = slices.clone();
            });
            let bound = fixture.pipeline.attempts.get_build(version.height);
            let selection = fixture
                .health
                .select_shards_for_build(version.height, bound);
            builds.insert(selection.build);
        }
        assert_eq!(builds.len(), 1, "other_build_count = {other_build_count}");
    }
}

#[test]
fn final_preloaded_blocks_stay_within_the_pipeline_bytes() {
    let options = CoordinatorOptions::default();
    let max_bytes = options.pipeline_bytes;
    let mut fixture = Fixture::new(options);
    let mut versions = vec![create_genesis().version];
    for name in 0..12 {
        let base = versions[usize::from(name)];
        let context = BlockContext {
            height: base.height + 1,
            fee_recipient: Default::default(),
        };
        // 6,400 transfers with 256 outputs each have 63 MiB.
        let batch = kiroa_protocol::api::BatchReference {
            digest: Hash::digest(&[name]),
            transaction_count: 6400,
            shard: 0,
        };
        let block = SubmittedBlock::from_batches(context, &[batch]).unwrap();
        let id = (fixture.pipeline).insert_block(Timestamp::ZERO, base, block, true);
        let version = id.unwrap().derive_version();
        (fixture.pipeline.finalize_version(Timestamp::ZERO, version)).unwrap();
        versions.push(version);
        fixture
            .pipeline
            .window
            .record_execution(Timestamp::ZERO, 40, false);
    }
    fixture.advance_pipeline(Timestamp::ZERO);
    let started_count = fixture.pipeline.attempts.iter().count();
    for &version in &versions[1..=started_count] {
        fixture.confirm_run(version, 63 << 20);
    }
    fixture.advance_pipeline(Timestamp::ZERO);
    let Pipeline {
        attempts, sessions, ..
    } = &fixture.pipeline;
    let started = (sessions.iter()).filter(|session| attempts.get(&session.id()).is_some());
    let byte_count: usize = started.map(|session| session.byte_count()).sum();
    assert!(
        byte_count <= max_bytes,
        "started blocks of {byte_count} bytes exceed pipeline_bytes"
    );
}

impl Fixture {
    /// Reports that slice 0 of every attempt lacks its run.
    fn report_missing_runs(&self) -> Vec<SliceReport> {
        Vec::from_iter(self.pipeline.attempts.iter().map(|attempt| SliceReport {
            attempt: attempt.live().attempt.sequence,
            slice: 0,
            progress: SliceProgress::AwaitingRun,
            job_count: 0,
        }))
    }

    /// Advances from `now` until the only block has a new attempt, and returns that time. No run arrives.
    fn advance_until_retry(&mut self, mut now: Timestamp) -> Timestamp {
        let get_tag = |fixture: &Self| {
            fixture
                .pipeline
                .attempts
                .iter()
                .next()
                .map(Attempt::get_tag)
        };
        let (previous_tag, deadline) = (get_tag(self), now + Duration::from_secs(60));
        while get_tag(self).is_none() || get_tag(self) == previous_tag {
            assert!(now < deadline, "no retry before {deadline:?}");
            now += Duration::from_millis(10);
            let slices = self.report_missing_runs();
            self.advance_with_statuses(now, |_, status| status.slices = slices.clone());
        }
        now
    }

    fn get_only_session(&self) -> &Session {
        self.pipeline.sessions.iter().next().unwrap()
    }

    /// Sends the only block again, as one run with another digest from `source`.
    fn resubmit_block(&mut self, now: Timestamp, source: RunSource) {
        let mut block = self.get_only_session().block().clone();
        (block.runs[0].digest, block.source) = (Hash::digest(b"batch"), source);
        (self
            .pipeline
            .insert_block(now, create_genesis().version, block, false))
        .unwrap();
    }
}

#[test]
fn preloaded_batches_replace_a_manifest_whose_runs_are_lost() {
    for is_confirmed in [false, true] {
        let mut fixture = Fixture::new(CoordinatorOptions::default());
        let version = fixture.insert_manifest(create_genesis().version, 0, 1);
        let mut now = fixture.advance_until_retry(Timestamp::ZERO);
        fixture.resubmit_block(now, RunSource::Preloaded);
        let id = fixture.get_only_session().id();
        if is_confirmed {
            fixture.confirm_run(version, 1);
            (fixture.pipeline.attempts).retire_attempt(&id, &fixture.pipeline.sessions);
            now = fixture.advance_until_retry(now);
        }
        assert_eq!(fixture.get_only_session().block().source, RunSource::Sender);
        fixture.advance_until_retry(now);
        let assignment = fixture.pipeline.attempts.get(&id).unwrap().assignment();
        assert!(
            !assignment.are_runs_awaited,
            "is_confirmed = {is_confirmed}"
        );

        // If the batch is missing too, the manifest's sender can still supply its runs.
        let (shard, digest) = (0, assignment.placements[0].run_digest);
        let error = ApiError::BatchUnavailable { shard, digest };
        fixture.pipeline.report_content_errors(vec![(id, error)]);
        assert_eq!(fixture.get_only_session().block().source, RunSource::Sender);
        assert_eq!(fixture.get_only_session().content_error(), None);
    }
}

#[test]
fn new_content_for_a_manifest_without_runs_resets_the_retry_backoff() {
    let run = kiroa_types::Run::from_batch(kiroa_types::encode_batch(&[[1]]).into()).unwrap();
    for source in [
        RunSource::Coordinator(vec![run]),
        RunSource::Preloaded,
        RunSource::Sender,
    ] {
        let mut fixture = Fixture::new(CoordinatorOptions::default());
        fixture.insert_manifest(create_genesis().version, 0, 1);
        fixture.advance_pipeline(Timestamp::ZERO);
        let first_delay = fixture.advance_until_retry(Timestamp::ZERO);
        let mut now = first_delay;
        while now < Duration::from_secs(25) {
            now = fixture.advance_until_retry(now);
        }
        fixture.resubmit_block(now, source.clone());
        let delay = fixture.advance_until_retry(now) - now;
        // Polls have jitter.
        assert!(
            delay < first_delay * 3 / 2,
            "{source:?}: delay = {delay:?}, first_delay = {first_delay:?}"
        );
    }
}

#[test]
fn frequent_resubmissions_with_other_runs_do_not_postpone_the_retry() {
    for source in [RunSource::Sender, RunSource::Preloaded] {
        let mut fixture = Fixture::new(CoordinatorOptions::default());
        fixture.insert_manifest(create_genesis().version, 0, 1);
        fixture.advance_pipeline(Timestamp::ZERO);
        let tag = fixture.pipeline.attempts.iter().next().unwrap().get_tag();
        let is_retried = (1..=200).any(|step| {
            let now = Duration::from_millis(10) * step;
            fixture.resubmit_block(now, source.clone());
            let slices = fixture.report_missing_runs();
            fixture.advance_with_statuses(now, |_, status| status.slices = slices.clone());
            (fixture.pipeline.attempts.iter()).any(|attempt| attempt.get_tag() != tag)
        });
        assert!(is_retried, "no retry within 2 s for source = {source:?}");
    }
}
