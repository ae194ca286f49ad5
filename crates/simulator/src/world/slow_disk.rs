//! A disk that completes a limited number of reads a second. As in a node's pool, the waiting job of
//! the lowest height follows the running disk job, and its reads queue behind those of other classes.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{JobClass, Timestamp};

use super::{NodeInput, World};
use crate::{process::ErasedJob, report::CheckResult};

/// The jobs that wait for a slow disk, by height and arrival. While there are any, one
/// [`NodeInput::DiskIdle`] is scheduled.
#[derive(Default)]
pub(super) struct DiskQueue {
    jobs: BTreeMap<(u64, u64), ErasedJob>,
    arrival_count: u64,
}

pub(super) struct SlowDisk {
    read_time: Duration,
    /// The disk's count of reads after the last job.
    read_count: u64,
    /// When the reads of the jobs so far are complete.
    idle_at: Timestamp,
    /// When the reads of the last disk job are complete.
    job_end: Timestamp,
    end: Timestamp,
}

impl SlowDisk {
    /// Returns when the next disk job can start, if that is after `now`.
    fn find_idle_time(&self, now: Timestamp) -> Option<Timestamp> {
        Some(self.job_end).filter(|&time| now < time)
    }
}

impl World<'_> {
    pub(super) fn start_disk_job(
        &mut self,
        index: usize,
        height: u64,
        job: ErasedJob,
    ) -> CheckResult {
        let queue = &mut self.nodes[index].processor.disk_queue;
        queue.arrival_count += 1;
        queue.jobs.insert((height, queue.arrival_count), job);
        match queue.jobs.len() {
            1 => self.run_disk_jobs(index),
            _ => Ok(()),
        }
    }

    /// Runs the waiting jobs until the disk is busy.
    pub(super) fn run_disk_jobs(&mut self, index: usize) -> CheckResult {
        loop {
            let processor = &mut self.nodes[index].processor;
            let Some(entry) = processor.disk_queue.jobs.first_entry() else {
                return Ok(());
            };
            if let Some(time) =
                (processor.slow_disk.as_ref()).and_then(|it| it.find_idle_time(self.now))
            {
                self.schedule_local_input(time, index, NodeInput::DiskIdle);
                return Ok(());
            }
            let ((height, _), job) = entry.remove_entry();
            self.run_job(index, JobClass::Disk { height }, job)?;
        }
    }

    pub(super) fn limit_read_rate(&mut self, index: usize, reads_per_second: u32, end: Timestamp) {
        self.nodes[index].processor.slow_disk = self.get_disk(index).map(|disk| SlowDisk {
            read_time: Duration::from_secs(1) / reads_per_second,
            read_count: disk.get_read_count(),
            idle_at: self.now,
            job_end: self.now,
            end,
        });
    }

    /// Returns how long the job that has just run waits for its reads.
    pub(super) fn charge_reads(&mut self, index: usize, class: JobClass) -> Duration {
        let (now, slow_disk) = (self.now, &mut self.nodes[index].processor.slow_disk);
        let Some(mut slow_disk) = slow_disk.take().filter(|it| now < it.end) else {
            return Duration::ZERO;
        };
        let total_count = self.get_disk(index).map_or(0, |disk| disk.get_read_count());
        let read_count = total_count.saturating_sub(slow_disk.read_count) as u32;
        slow_disk.read_count = total_count;
        slow_disk.idle_at = slow_disk.idle_at.max(now) + slow_disk.read_time * read_count;
        let wait = (slow_disk.idle_at - now) * (read_count > 0).into();
        if let JobClass::Disk { .. } = class {
            slow_disk.job_end = now + wait;
        }
        self.nodes[index].processor.slow_disk = Some(slow_disk);
        wait
    }
}
