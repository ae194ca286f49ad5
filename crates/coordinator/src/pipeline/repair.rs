//! What the coordinator can do for a live attempt: start backups, and supply runs again.

use kiroa_protocol::{
    SERIAL_SLICE,
    api::{ApiError, RunSource},
};
use kiroa_types::NodeId;

use super::{
    PipelineContext,
    attempt::Attempt,
    attempts::Attempts,
    bottlenecks::Bottlenecks,
    monitor::{BackupCause, Monitor},
    placement::Placer,
    poll::collect_evidence,
    sessions::Session,
};
use crate::{detector::PeerState, health::Selection};

/// The parts of the pipeline that the repair of one session changes.
pub(super) struct Repair<'a, 'b> {
    pub(super) attempts: &'a mut Attempts,
    pub(super) placer: &'a mut Placer,
    pub(super) context: &'a mut PipelineContext<'b>,
    /// The shards that a retry would select. No others get a backup.
    pub(super) selection: Selection,
}

impl Repair<'_, '_> {
    /// Starts a backup of `slice` away from the `excluded` shards, if `monitor` admits it for `cause`.
    /// Returns false if there can be none.
    pub(super) fn start_backup(
        &mut self,
        monitor: &mut Monitor,
        session: &Session,
        slice: u16,
        excluded: &[u16],
        cause: BackupCause,
    ) -> bool {
        let (id, block) = (session.id(), session.block());
        let attempt = self.attempts.get(&id);
        let Some(shard) = attempt
            .filter(|attempt| can_hedge(session, attempt, slice))
            .and_then(|it| {
                self.placer
                    .choose_backup_shard(it, slice, excluded, &self.selection)
            })
        else {
            return false;
        };
        // The serial executor has no run, and counts as an average slice.
        let run = block.runs.get(usize::from(slice));
        let byte_count = run.map_or(block.count_bytes() / block.runs.len(), |it| {
            it.byte_count as usize
        });
        if monitor.admit_backup(self.context.now, cause, byte_count) {
            tracing::info!(
                height = id.height,
                slice,
                shard,
                ?cause,
                "starting a backup slice"
            );
            let attempt = self
                .attempts
                .modify_hosts(&id)
                .expect("the attempt is live");
            attempt.add_backup(slice, shard, self.context.outbox);
            if run.is_some() {
                self.placer
                    .supply_run(block, attempt, (slice, shard), self.context.outbox);
            }
        }
        true
    }

    /// Gives a backup to each slice of `session` whose hosts are all slow, gone or `late_shards`.
    /// Returns the hosts of a slice that cannot have one although they are gone.
    pub(super) fn replace_lost_hosts(
        &mut self,
        monitor: &mut Monitor,
        bottlenecks: &Bottlenecks,
        session: &Session,
        late_shards: &[u16],
    ) -> Option<Vec<u16>> {
        let is_congested = bottlenecks.is_congested(self.context.now);
        let live = *self.attempts.get(&session.id())?.live();
        for slice in (0..live.slice_count).chain([SERIAL_SLICE]) {
            let (health, selection) = (&*self.context.health, &self.selection);
            let hosts = Vec::from_iter(
                self.attempts
                    .get(&live.session)?
                    .assignment()
                    .iter_hosts(slice),
            );
            let is_alive = |&shard: &u16| {
                health.can_execute(shard, live.build) && !health.is_disconnected(shard, selection)
            };
            // A shard that is busy or retiring gets no new work, but finishes what it has.
            let is_usable = |shard: &u16| {
                let is_retiring = health.is_removed(*shard) || selection.build != live.build;
                is_alive(shard)
                    && (selection.shards.contains(shard)
                        || health.detector().is_busy(*shard)
                        || (is_retiring
                            && health.detector().get_state(*shard) == PeerState::Healthy))
            };
            let is_only_slow = |&shard: &u16| {
                health.can_execute(shard, live.build)
                    && (health.detector().is_confirmed_slow(shard)
                        || (health.get_status(shard)).is_some_and(|it| it.transfer_age.is_some()))
            };
            // Under congestion, a slow host waits in the same queue as its backup would.
            if hosts.is_empty()
                || (is_congested && hosts.iter().any(is_only_slow))
                || hosts
                    .iter()
                    .any(|it| is_usable(it) && !late_shards.contains(it))
            {
                continue;
            }
            let is_lost = !hosts.iter().any(is_alive);
            let cause = match !is_lost || hosts.iter().any(is_only_slow) {
                false => BackupCause::NoWorkingHost,
                true => BackupCause::SlowHost,
            };
            if !self.start_backup(monitor, session, slice, late_shards, cause) && is_lost {
                return Some(hosts);
            }
        }
        None
    }

    /// Gives the serial executor of `session` a backup if its only host is one of `late_shards`. No
    /// poll can find it late before the slices of that host have sent their requests.
    pub(super) fn replace_late_executor(
        &mut self,
        monitor: &mut Monitor,
        session: &Session,
        late_shards: &[u16],
    ) {
        let attempts = self.attempts.get(&session.id()).into_iter();
        let hosts =
            Vec::from_iter(attempts.flat_map(|it| it.assignment().iter_hosts(SERIAL_SLICE)));
        if matches!(hosts[..], [host] if late_shards.contains(&host)) {
            self.start_backup(
                monitor,
                session,
                SERIAL_SLICE,
                late_shards,
                BackupCause::SlowHost,
            );
        }
    }

    /// Supplies its run once more to each host of `session` that lacked it at the poll `revision`. A
    /// shard that restarted has lost all its runs, and one with a full store evicts some.
    pub(super) fn supply_missing_runs(&mut self, session: &Session, revision: u64) {
        let attempt = self.attempts.get_mut(&session.id());
        let Some(attempt) = attempt.filter(|it| can_supply_runs(session, it)) else {
            return;
        };
        for (slice, evidence) in collect_evidence(attempt, revision, self.context) {
            for host in evidence.iter_hosts().filter(|host| host.awaits_run()) {
                // A sender skips the runs that it is still uploading, and so does this node.
                let is_in_transit = session.block().source != RunSource::Sender
                    && !(self.context.outbox.backlogs())
                        .is_clear_up_to(NodeId::Shard(host.shard), session.id().height);
                if !is_in_transit && attempt.admit_resupply((slice, host.shard)) {
                    let has_backup = host.shard != evidence.newest.shard;
                    tracing::debug!(has_backup, slice, host.shard, "supplying a missing run");
                    self.placer.supply_run(
                        session.block(),
                        attempt,
                        (slice, host.shard),
                        self.context.outbox,
                    );
                }
            }
        }
    }
}

/// Fails if one of `slices` is a preloaded batch, which only the client can move.
pub(super) fn check_runs_can_move(
    session: &Session,
    attempt: &Attempt,
    slices: &[u16],
) -> Result<(), ApiError> {
    let placements = &attempt.assignment().placements;
    let placement = slices
        .iter()
        .find_map(|&slice| placements.get(usize::from(slice)));
    match placement.filter(|_| session.block().source == RunSource::Preloaded) {
        Some(it) => Err(ApiError::BatchUnavailable {
            shard: it.shard,
            digest: it.run_digest,
        }),
        None => Ok(()),
    }
}

/// Returns whether another shard can get the inputs of `slice`.
fn can_hedge(session: &Session, attempt: &Attempt, slice: u16) -> bool {
    match slice {
        // Only the first executor has the changes above the read version. A retry reads at its base.
        SERIAL_SLICE => attempt.live().read_version == session.id().base_version,
        _ => can_supply_runs(session, attempt),
    }
}

/// Returns whether someone can give the runs of `attempt` to another shard. A resubmission may
/// have cut the block differently.
fn can_supply_runs(session: &Session, attempt: &Attempt) -> bool {
    let digests = attempt
        .assignment()
        .placements
        .iter()
        .map(|it| it.run_digest);
    session.block().source != RunSource::Preloaded
        && digests.eq(session.block().runs.iter().map(|run| run.digest))
}
