//! A set of threads that run jobs in priority order and sleep without spinning.

use std::{collections::BTreeMap, io, sync::Arc, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};

pub(crate) type Task = Box<dyn FnOnce() + Send>;

/// The state machines bound the number of jobs that they have outstanding.
#[derive(Default)]
struct Queue {
    /// Ordered by priority, then by arrival.
    tasks: BTreeMap<(u64, u64), Task>,
    arrival_count: u64,
    /// The last thread to become idle is the first to be woken, since its caches are warm.
    idle_threads: Vec<Arc<Condvar>>,
    running_count: usize,
    /// The cores that the threads share with the holders of a [`CoreClaim`], if there can be any.
    core_count: Option<usize>,
    claim_count: usize,
    is_closed: bool,
}

impl Queue {
    /// One task may always run, so no claim stops the pool.
    fn can_start_task(&self) -> bool {
        let has_free_core = |core_count| self.running_count + self.claim_count < core_count;
        !self.tasks.is_empty()
            && (self.running_count == 0 || self.core_count.is_none_or(has_free_core))
    }
}

/// Unlocks `queue`, and wakes an idle thread if that can start a task.
fn wake_thread(mut queue: MutexGuard<'_, Queue>) {
    let idle_thread = (queue.can_start_task().then(|| queue.idle_threads.pop())).flatten();
    drop(queue);
    if let Some(wakeup) = idle_thread {
        wakeup.notify_one();
    }
}

#[derive(Default)]
pub(crate) struct Pool(Arc<Mutex<Queue>>);

/// Keeps the threads of a [`Pool`] from starting tasks on one core, until it is dropped.
pub(crate) struct CoreClaim(Arc<Mutex<Queue>>);

impl Drop for CoreClaim {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        queue.claim_count -= 1;
        wake_thread(queue);
    }
}

/// A thread's end of a [`Pool`].
pub(crate) struct Worker {
    queue: Arc<Mutex<Queue>>,
    wakeup: Arc<Condvar>,
    is_running: bool,
}

impl Iterator for Worker {
    type Item = Task;

    /// Ends the previous task, and blocks until one can start or the pool is closed.
    fn next(&mut self) -> Option<Task> {
        let mut queue = self.queue.lock();
        queue.running_count -= usize::from(std::mem::take(&mut self.is_running));
        while !queue.is_closed {
            if queue.can_start_task()
                && let Some((_, task)) = queue.tasks.pop_first()
            {
                queue.running_count += 1;
                self.is_running = true;
                return Some(task);
            }
            queue.idle_threads.push(self.wakeup.clone());
            // `parking_lot` has no spurious wakeups, so the notifier has removed the entry.
            self.wakeup.wait(&mut queue);
        }
        None
    }
}

impl Pool {
    /// Returns a pool that leaves one of `core_count` cores to each [`CoreClaim`].
    pub(crate) fn with_core_count(core_count: usize) -> Self {
        let pool = Self::default();
        pool.0.lock().core_count = Some(core_count);
        pool
    }

    /// Returns `None` if claims do not limit this pool.
    pub(crate) fn claim_core(&self) -> Option<CoreClaim> {
        let mut queue = self.0.lock();
        queue.core_count?;
        queue.claim_count += 1;
        Some(CoreClaim(self.0.clone()))
    }

    /// Adds a thread that calls `run_worker`.
    pub(crate) fn add_thread(
        &self,
        name: String,
        run_worker: impl FnOnce(Worker) + Send + 'static,
    ) -> io::Result<()> {
        let worker = Worker {
            queue: self.0.clone(),
            wakeup: Arc::default(),
            is_running: false,
        };
        thread::Builder::new()
            .name(name)
            .spawn(move || run_worker(worker))
            .map(drop)
    }

    /// Queues `task`. A lower `priority` runs first.
    pub(crate) fn submit_task(&self, priority: u64, task: Task) {
        let mut queue = self.0.lock();
        if queue.is_closed {
            return;
        }
        queue.arrival_count += 1;
        let key = (priority, queue.arrival_count);
        queue.tasks.insert(key, task);
        wake_thread(queue);
    }

    pub(crate) fn count_queued_tasks(&self) -> usize {
        self.0.lock().tasks.len()
    }

    /// Discards the queued tasks and ends each thread after its current one.
    pub(crate) fn close(&self) {
        let mut queue = self.0.lock();
        queue.is_closed = true;
        queue.tasks.clear();
        for wakeup in queue.idle_threads.drain(..) {
            wakeup.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tasks_run_by_priority_then_arrival() {
        let pool = Pool::default();
        let (sender, receiver) = std::sync::mpsc::channel();
        for (index, priority) in [7, 5, 7, 5].into_iter().enumerate() {
            let sender = sender.clone();
            pool.submit_task(priority, Box::new(move || sender.send(index).unwrap()));
        }
        pool.add_thread("test".into(), |worker| worker.for_each(|task| task()))
            .unwrap();
        assert_eq!(receiver.iter().take(4).collect::<Vec<_>>(), [1, 3, 0, 2]);
        pool.close();
    }

    #[test]
    fn each_claim_idles_one_thread_but_never_the_last() {
        let pool = Pool::with_core_count(3);
        let mut claims = vec![pool.claim_core(), pool.claim_core(), pool.claim_core()];
        let (started_sender, started) = std::sync::mpsc::channel();
        let barrier = Arc::new(std::sync::Barrier::new(4));
        for _ in 0..3 {
            let (sender, barrier) = (started_sender.clone(), barrier.clone());
            let task = move || {
                sender.send(()).unwrap();
                barrier.wait();
            };
            pool.submit_task(0, Box::new(task));
            pool.add_thread("test".into(), |worker| worker.for_each(|task| task()))
                .unwrap();
        }
        started.recv().unwrap();
        while pool.0.lock().idle_threads.len() + 1 < 3 {
            assert_eq!(pool.count_queued_tasks(), 2);
            thread::yield_now();
        }
        claims.pop();
        for expected_count in [2, 1] {
            assert_eq!(pool.count_queued_tasks(), expected_count);
            claims.pop();
            started.recv().unwrap();
        }
        barrier.wait();
        pool.close();
    }
}
