//! A set of threads that run jobs in priority order and sleep without spinning.

use std::{collections::BTreeMap, io, sync::Arc, thread};

use parking_lot::{Condvar, Mutex};

pub(crate) type Task = Box<dyn FnOnce() + Send>;

/// The state machines bound the number of jobs that they have outstanding.
#[derive(Default)]
struct Queue {
    /// Ordered by priority, then by arrival.
    tasks: BTreeMap<(u64, u64), Task>,
    arrival_count: u64,
    /// The last thread to become idle is the first to be woken, since its caches are warm.
    idle_threads: Vec<Arc<Condvar>>,
    is_closed: bool,
}

#[derive(Default)]
pub(crate) struct Pool(Arc<Mutex<Queue>>);

/// A thread's end of a [`Pool`].
pub(crate) struct Worker {
    queue: Arc<Mutex<Queue>>,
    wakeup: Arc<Condvar>,
}

impl Iterator for Worker {
    type Item = Task;

    /// Blocks until there is a task or the pool is closed.
    fn next(&mut self) -> Option<Task> {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            if let Some((_, task)) = queue.tasks.pop_first() {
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
    /// Adds a thread that calls `run_worker`.
    pub(crate) fn add_thread(
        &self,
        name: String,
        run_worker: impl FnOnce(Worker) + Send + 'static,
    ) -> io::Result<()> {
        let worker = Worker {
            queue: self.0.clone(),
            wakeup: Arc::default(),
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
        let idle_thread = queue.idle_threads.pop();
        drop(queue);
        if let Some(wakeup) = idle_thread {
            wakeup.notify_one();
        }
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
}
