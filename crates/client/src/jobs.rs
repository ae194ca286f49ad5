//! Hashing and compression, which must not occupy the threads of the caller's runtime: no result is
//! read while all of them compute (journal/result-behind-preload.md).

use std::{num::NonZero, sync::Arc, thread::available_parallelism};

use tokio::{sync::Semaphore, task::spawn_blocking};

use crate::task::{run_in_task, unwrap_output};

/// A job on this many bytes takes less time than passing it to another thread.
const MAX_INLINE_BYTES: usize = 32 << 10;

/// Runs jobs on tokio's blocking threads, in arrival order and a limited number at a time.
#[derive(Clone)]
pub(crate) struct JobQueue(Arc<Semaphore>);

impl JobQueue {
    /// Returns a queue that uses the cores divided by `divisor`, and at least one.
    pub(crate) fn with_core_divisor(divisor: usize) -> Self {
        let core_count = available_parallelism().map_or(1, NonZero::get);
        Self(Semaphore::new(core_count.div_ceil(divisor)).into())
    }

    /// Runs `job`, which reads `byte_count` bytes. It is skipped if the future is dropped before its turn.
    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        byte_count: usize,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if byte_count <= MAX_INLINE_BYTES {
            return job();
        }
        let spawn_job = |permit| {
            spawn_blocking(move || {
                let _permit = permit;
                job()
            })
        };
        let result = match self.0.clone().try_acquire_owned() {
            Ok(permit) => spawn_job(permit).await,
            // A waiter that its caller stops polling would keep a permit.
            Err(_) => {
                let permit = self.0.clone().acquire_owned();
                run_in_task(async move { spawn_job(permit.await.expect("never closed")).await })
                    .await
            }
        };
        unwrap_output(result).await
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    const BYTE_COUNT: usize = MAX_INLINE_BYTES + 1;

    #[tokio::test]
    async fn running_job_leaves_the_only_runtime_thread_to_other_tasks() {
        let (sender, receiver) = mpsc::channel();
        let (start_sender, start) = oneshot::channel();
        tokio::spawn(async move { start.await.map(|()| sender.send(())) });
        let job = move || {
            start_sender.send(()).unwrap();
            receiver.recv_timeout(Duration::from_secs(60))
        };
        let queue = JobQueue::with_core_divisor(1);
        assert_eq!(queue.run_job(BYTE_COUNT, job).await, Ok(()));
    }

    #[tokio::test]
    async fn job_waits_for_its_turn_and_an_unpolled_waiter_delays_no_other() {
        let queue = JobQueue::with_core_divisor(usize::MAX);
        let (sender, receiver) = oneshot::channel();
        let mut first = Box::pin(queue.run_job(BYTE_COUNT, move || receiver.blocking_recv()));
        let mut unpolled = Box::pin(queue.run_job(BYTE_COUNT, || ()));
        assert!((&mut first).now_or_never().is_none());
        assert!((&mut unpolled).now_or_never().is_none());
        assert_eq!(queue.0.available_permits(), 0);
        sender.send(()).unwrap();
        assert_eq!(queue.run_job(BYTE_COUNT, || 7).await, 7);
    }
}
