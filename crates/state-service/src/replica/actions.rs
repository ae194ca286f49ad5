//! Performs the components' actions: jobs, messages, and notices to other components.

use bytes::Bytes;
use kiroa_protocol::{JobClass, Message, Outbox, Timestamp, get_epoch_owner};

use super::{Completion, Event, Replica};
use crate::{
    catch_up::CatchUpAction,
    disk_meter::DiskMeter,
    intake::IntakeAction,
    queries::{Answer, QueryAction},
    reads::ReadAction,
    state::{LoadedState, StateAction},
};

pub(super) fn run_job(
    outbox: &mut Outbox<Replica>,
    class: JobClass,
    job: impl FnOnce() -> Event + Send + 'static,
) {
    outbox.run_job(class, move || Completion {
        event: Box::new(job()),
        class,
    });
}

/// As [`run_job`], for a job that may be of the class [`JobClass::Disk`].
fn run_metered_job(
    outbox: &mut Outbox<Replica>,
    disk_meter: &mut DiskMeter,
    class: JobClass,
    job: impl FnOnce() -> Event + Send + 'static,
) {
    if let JobClass::Disk { .. } = class {
        disk_meter.start_job();
    }
    run_job(outbox, class, job)
}

impl Replica {
    /// Sends the peers the `buckets` that a job has read from disk for the block at `height`.
    pub(super) fn share_buckets(
        &mut self,
        height: u64,
        buckets: &Bytes,
        outbox: &mut Outbox<Self>,
    ) {
        self.disk_meter.record_buckets(buckets.len());
        let record = self.slot.get_durable_record();
        self.sharing.send_buckets(record, height, buckets, outbox)
    }

    pub(super) fn report_disk_progress(&mut self, now: Timestamp, outbox: &mut Outbox<Self>) {
        if let Some(chain) = self.slot.get_readable_chain()
            && (self.disk_progress).poll_report(now, chain.store().count_block_reads())
            && outbox.get_protocol_version() >= 7
        {
            let leader = get_epoch_owner(self.epochs.promise());
            for node in self
                .intake
                .list_waiting_shards()
                .into_iter()
                .chain([leader])
            {
                outbox.send_message(node, Message::DiskProgress);
            }
        }
    }

    pub(super) fn perform_state_actions(&mut self, now: Timestamp, outbox: &mut Outbox<Self>) {
        let load_count = self.slot.load_count();
        let actions = self.slot.get_loaded_mut().map(LoadedState::take_actions);
        for action in actions.unwrap_or_default() {
            match action {
                StateAction::Run(class, job) => {
                    run_metered_job(outbox, &mut self.disk_meter, class, move || {
                        Event::State(load_count, job())
                    })
                }
                StateAction::RecordStage(session, stage) => outbox.record_stage(session, stage),
                StateAction::ReportProgress => {
                    self.coordinators.record_progress(self.epochs.promise())
                }
                StateAction::ShareBuckets(height, buckets) => {
                    self.share_buckets(height, &buckets, outbox)
                }
                StateAction::CountInvalidOutput => self.counters.invalid_output_count += 1,
                StateAction::RequestRepair(request, target) => {
                    self.catch_up.request_repair(request, target)
                }
                StateAction::RejectPeer => self.catch_up.reject_peer(now),
                StateAction::CountReplay => self.counters.replay_count += 1,
            }
        }
    }

    pub(super) fn perform_intake_actions(&mut self, outbox: &mut Outbox<Self>) {
        if let Some(job) = (self.intake).poll_early_read_job(self.slot.get_readable_chain()) {
            run_job(outbox, JobClass::Query, || Event::EarlyRead(job()));
        }
        let mut has_output = false;
        for action in self.intake.drain_actions() {
            match action {
                IntakeAction::Read(ReadAction::Run(job)) => {
                    run_metered_job(outbox, &mut self.disk_meter, job.select_class(), || {
                        Event::Read(job.run())
                    })
                }
                IntakeAction::Read(ReadAction::RunOnDisk(job)) => {
                    run_metered_job(outbox, &mut self.disk_meter, job.get_class(), || {
                        Event::DiskRead(job.run())
                    })
                }
                IntakeAction::Read(ReadAction::Reply(shard, reply)) => {
                    outbox.send_message(shard, reply)
                }
                IntakeAction::SetSubscription(shard, is_subscribed) => {
                    outbox.send_message(shard, Message::KeySubscription { is_subscribed })
                }
                IntakeAction::ReportOutput(lateness) => {
                    has_output = true;
                    self.counters.late_output_count += u64::from(lateness.is_some());
                    lateness.inspect(|&lateness| self.catch_up.record_lateness(lateness));
                }
                IntakeAction::CountInvalidOutput => self.counters.invalid_output_count += 1,
                IntakeAction::CountIgnoredMessage => self.counters.ignored_message_count += 1,
            }
        }
        if has_output {
            self.request_pass();
        }
    }

    /// Performs the actions of every component but the state.
    pub(super) fn perform_actions(&mut self, outbox: &mut Outbox<Self>) {
        self.perform_intake_actions(outbox);
        for action in self.catch_up.drain_actions() {
            match action {
                CatchUpAction::Run(job) => {
                    run_job(outbox, JobClass::Background, || Event::CatchUp(job()))
                }
                CatchUpAction::SendUnderProtocol7(peer, message) => {
                    if outbox.get_protocol_version() >= 7 {
                        outbox.send_message(peer, *message);
                    }
                }
                CatchUpAction::Send(peer, message) => outbox.send_message(peer, *message),
            }
        }
        let has_block =
            self.disk_meter.has_job() || self.intake.attempts().count_final_attempts() > 0;
        for action in self.queries.drain_actions(has_block) {
            match action {
                QueryAction::Run(job) => run_job(outbox, JobClass::Query, || {
                    Event::QueryStepFinished(job.run_step())
                }),
                QueryAction::Send(Answer::Query(coordinator, id, answer)) => {
                    outbox.send_message(coordinator, Message::QueryReply { id, answer })
                }
                QueryAction::Send(Answer::Client(id, response)) => {
                    outbox.send_response(id, response)
                }
            }
        }
    }
}
