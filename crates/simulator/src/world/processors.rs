//! CPU time: jobs take time for their transactions, and signature checks wait for a core.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{JobClass, Timestamp};

use super::{
    Event, World,
    slow_disk::{DiskQueue, SlowDisk},
};
use crate::{process::ErasedJob, random::millis, report::CheckResult};

/// A starved node runs for this long between two waits for a core.
const TIME_SLICE: Duration = millis(2);

/// One node's use of the processor.
#[derive(Default)]
pub(super) struct Processor {
    /// The bulk jobs without a core, by height and arrival.
    waiting_jobs: BTreeMap<(u64, u64), ErasedJob>,
    arrival_count: u64,
    running_job_count: usize,
    /// The slowdown and its end.
    starvation: Option<(u32, Timestamp)>,
    /// The further time that the jobs of a class take, and its end.
    job_delays: Vec<(JobClass, Duration, Timestamp)>,
    pub(super) slow_disk: Option<SlowDisk>,
    pub(super) disk_queue: DiskQueue,
}

/// Returns whether a fault of the class `selected` affects a job of `class`, whatever its height.
pub(super) fn is_same_class(selected: JobClass, class: JobClass) -> bool {
    selected == class
        || matches!(
            (selected, class),
            (JobClass::Disk { .. }, JobClass::Disk { .. })
        )
}

impl Processor {
    pub(super) fn discard_jobs(&mut self) {
        self.waiting_jobs.clear();
        self.disk_queue = DiskQueue::default();
    }

    pub(super) fn delay_jobs(&mut self, class: JobClass, delay: Duration, end: Timestamp) {
        self.job_delays.push((class, delay, end));
    }

    pub(super) fn end_faults(&mut self) {
        self.job_delays.clear();
        (self.starvation, self.slow_disk) = (None, None);
    }
}

impl World<'_> {
    /// Runs `job` now, or when a core is free if it is a bulk job. A disk job waits for a slow disk.
    pub(super) fn start_job(
        &mut self,
        index: usize,
        class: JobClass,
        job: ErasedJob,
    ) -> CheckResult {
        if let JobClass::Disk { height } = class {
            return self.start_disk_job(index, height, job);
        }
        let JobClass::Bulk { height } = class else {
            return self.run_job(index, class, job);
        };
        let processor = &mut self.nodes[index].processor;
        processor.arrival_count += 1;
        (processor.waiting_jobs).insert((height, processor.arrival_count), job);
        self.fill_cores(index)
    }

    pub(super) fn release_core(&mut self, index: usize) -> CheckResult {
        self.nodes[index].processor.running_job_count -= 1;
        self.fill_cores(index)
    }

    /// Gives each free core of the node's host to the lowest height of a random node.
    pub(super) fn fill_cores(&mut self, index: usize) -> CheckResult {
        let hardware = self.scenario.hardware;
        let host = match hardware.is_host_shared {
            true => 0..self.nodes.len(),
            false => index..index + 1,
        };
        loop {
            let nodes = &self.nodes[host.clone()];
            let running_count: usize = nodes.iter().map(|it| it.processor.running_job_count).sum();
            let runnable: Vec<_> = (host.clone().zip(nodes))
                .filter(|(_, node)| !node.processor.waiting_jobs.is_empty())
                .filter_map(|(index, node)| (node.blocked_until <= self.now).then_some(index))
                .collect();
            if runnable.is_empty() || running_count >= hardware.core_count {
                return Ok(());
            }
            let index = self.random.choose_item(&runnable);
            if let Some(((height, _), job)) = self.nodes[index].processor.waiting_jobs.pop_first() {
                self.run_job(index, JobClass::Bulk { height }, job)?;
            }
        }
    }

    /// Returns the CPU time of the job that has just run. A bulk job holds its core for that time.
    pub(super) fn charge_job(&mut self, index: usize, class: JobClass) -> Duration {
        let (hardware, work) = (self.scenario.hardware, self.input_log.lock().take_work());
        (self.checker.coverage).add_count("run.verified_transactions", work.verified_count.into());
        let processor = &mut self.nodes[index].processor;
        let slowdown = processor.starvation.map_or(1, |(slowdown, _)| slowdown);
        let delays = (processor.job_delays.iter())
            .filter(|&&(selected, _, end)| is_same_class(selected, class) && self.now < end)
            .map(|&(_, delay, _)| delay);
        let duration = delays.sum::<Duration>()
            + (hardware.verification_time * work.verified_count
                + hardware.execution_time * work.executed_count)
                * slowdown;
        if matches!(class, JobClass::Bulk { .. }) && !duration.is_zero() {
            processor.running_job_count += 1;
            (self.queue).push_event(self.now + duration, Event::ReleaseCore(index));
        }
        duration + self.charge_reads(index, class)
    }

    pub(super) fn start_starvation(&mut self, index: usize, slowdown: u32, end: Timestamp) {
        let starvation = &mut self.nodes[index].processor.starvation;
        if starvation.replace((slowdown, end)).is_none() {
            self.preempt_node(index);
        }
    }

    /// Pauses a starved node for a random number of other programs' time slices.
    pub(super) fn preempt_node(&mut self, index: usize) {
        let starvation = &mut self.nodes[index].processor.starvation;
        starvation.take_if(|(_, end)| *end <= self.now);
        if let Some((slowdown, _)) = *starvation {
            let end = self.now + self.random.draw_delay(TIME_SLICE * 2 * (slowdown - 1));
            self.pause_node(index, end);
            (self.queue).push_event(end + TIME_SLICE, Event::Preempt(index));
        }
    }
}
