//! The threads of a node: their number, their priority, and the pool of each job class.
//!
//! Jobs run on plain threads and enter rayon only for their own parallel sections. A rayon worker
//! that waits in `join` steals other work, so a whole job there could block on a lock that its own
//! thread holds, or delay a short job behind a long one.

use std::{io, sync::mpsc};

use kiroa_protocol::{JobClass, Metrics};
use kiroa_types::NodeId;

use crate::{
    home_core::HomeCore,
    pool::{Pool, Task},
    priority::Priority,
};

/// Lets a transfer proceed beside a checkpoint step or a load, and a query beside a large one.
const STATE_BACKGROUND_JOB_COUNT: usize = 3;
const LOG_THREAD_COUNT: usize = 2;
/// A disk job waits for about as long as it hashes, so this many for each core keep both busy.
const DISK_THREADS_PER_CORE: usize = 2;
/// Each has 128 reads in flight, so more would add only their buffers, whatever the cores.
const MAX_DISK_THREAD_COUNT: usize = 8;

/// The `[tuning.threads]` table. A count of 0 is derived from the cores and the host's nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ThreadOptions {
    pub(crate) io_count: usize,
    pub(crate) critical_count: usize,
    pub(crate) bulk_count: usize,
    pub(crate) background_count: usize,
    /// Keeps computation below the I/O threads, so that heartbeats pass on an overloaded host.
    pub(crate) critical_nice: u8,
    pub(crate) bulk_nice: u8,
    pub(crate) background_nice: u8,
    /// If not 0, critical jobs run under `SCHED_FIFO` at this priority, and I/O threads one above.
    /// On a host whose cores are busy it takes a fifth off the commit latency, because the kernel
    /// then always finds them a core. It is off because it needs `RLIMIT_RTPRIO` or `CAP_SYS_NICE`
    /// and lets a node starve other programs. Turn it on where the node outranks everything else on
    /// its host. See journal/scheduling.md.
    pub(crate) realtime_priority: u8,
    /// Starts each signature job on its thread's own core. With many shards on one host it takes
    /// about 1 ms off the median latency and adds about 5% throughput. It is off because the p99 was
    /// worse beside other load. Turn it on where the cluster has its host to itself. See
    /// journal/signature-backends.md.
    pub(crate) spread_bulk: bool,
    /// Derived: this node's index among the host's shards, if there are several.
    shard_index: Option<usize>,
}

impl Default for ThreadOptions {
    fn default() -> Self {
        Self {
            io_count: 0,
            critical_count: 0,
            bulk_count: 0,
            background_count: 0,
            critical_nice: 10,
            bulk_nice: 15,
            background_nice: 19,
            realtime_priority: 0,
            spread_bulk: false,
            shard_index: None,
        }
    }
}

impl ThreadOptions {
    fn get_critical_priority(self) -> Priority {
        match self.realtime_priority {
            0 => Priority::Urgent(self.critical_nice),
            priority => Priority::Realtime(priority),
        }
    }

    /// Returns the priority of the threads that serve sockets.
    pub(crate) fn get_io_priority(self) -> Priority {
        match self.get_critical_priority() {
            Priority::Realtime(priority) => Priority::Realtime(priority + 1),
            _ => Priority::Urgent(0),
        }
    }

    /// Replaces each count of 0. The roles peak at different times in a block, so each role
    /// divides all `core_count` cores among its own nodes in `host_nodes`.
    pub(crate) fn resolve_counts(
        self,
        node: NodeId,
        host_nodes: &[NodeId],
        core_count: usize,
    ) -> Self {
        let role = std::mem::discriminant(&node);
        let siblings: Vec<_> = host_nodes
            .iter()
            .filter(|&other| std::mem::discriminant(other) == role)
            .collect();
        let sibling_count = siblings.len();
        let is_host_shared = matches!(node, NodeId::Shard(_)) && sibling_count > 1;
        let share = core_count
            .div_ceil(sibling_count.max(1))
            .max(core_count.min(2));
        let (io_count, critical_count, bulk_count, background_count) = match node {
            NodeId::Coordinator(_) => (core_count.min(6), core_count.min(8), 1, 1),
            NodeId::Shard(_) => (share.div_ceil(4).min(4), share, share, 1),
            NodeId::State { .. } => (share.div_ceil(2).min(4), share, 1, share),
        };
        let choose = |configured, derived| if configured == 0 { derived } else { configured };
        Self {
            io_count: choose(self.io_count, io_count),
            critical_count: choose(self.critical_count, critical_count),
            bulk_count: choose(self.bulk_count, bulk_count),
            background_count: choose(self.background_count, background_count),
            // Planning is short, and every shard waits for it.
            critical_nice: match node {
                NodeId::Coordinator(_) => 0,
                _ => self.critical_nice,
            },
            // A coordinator's only bulk work is a client's check, which must yield to a local shard.
            bulk_nice: match node {
                NodeId::Coordinator(_) => self.background_nice,
                _ => self.bulk_nice,
            },
            shard_index: siblings
                .iter()
                .position(|&&other| is_host_shared && other == node),
            ..self
        }
    }
}

fn add_threads(pool: &Pool, name: &str, count: usize, priority: Priority) -> io::Result<()> {
    (0..count).try_for_each(|index| {
        pool.add_thread(format!("{name}-{index}"), move |worker| {
            priority.apply_to_thread();
            worker.for_each(|task| task());
        })
    })
}

fn add_bulk_threads(pool: &Pool, options: ThreadOptions) -> io::Result<()> {
    (0..options.bulk_count).try_for_each(|index| {
        pool.add_thread(format!("bulk-{index}"), move |worker| {
            Priority::Deferrable(options.bulk_nice).apply_to_thread();
            let home_core =
                (options.shard_index.filter(|_| options.spread_bulk)).and_then(|shard_index| {
                    HomeCore::select_core(shard_index * options.bulk_count + index)
                });
            for task in worker {
                home_core.iter().for_each(HomeCore::migrate_thread);
                task();
            }
        })
    })
}

/// Adds `job_count` threads, each of which is one of the `thread_count` threads of its own rayon pool.
///
/// Only their parallel sections use the others. An idle rayon worker calls `sched_yield` 32 times,
/// and beside busy programs each call forfeits a time slice, which its next job would wait for.
fn add_rayon_threads(
    pool: &Pool,
    name: &'static str,
    job_count: usize,
    thread_count: usize,
    nice: u8,
) -> io::Result<()> {
    let priority = Priority::Deferrable(nice);
    (0..job_count).try_for_each(|index| {
        let (result_sender, result_receiver) = mpsc::channel();
        pool.add_thread(format!("{name}-{index}"), move |worker| {
            let result = rayon::ThreadPoolBuilder::new()
                .num_threads(thread_count)
                .use_current_thread()
                .thread_name(move |_| format!("{name}-{index}"))
                .start_handler(move |_| priority.apply_to_thread())
                .build();
            let _rayon_pool = match result {
                Ok(rayon_pool) => rayon_pool,
                Err(error) => return drop(result_sender.send(Err(io::Error::other(error)))),
            };
            drop(result_sender.send(Ok(())));
            // After the build, since the pool's other threads add to the niceness that they inherit.
            priority.apply_to_thread();
            worker.for_each(|task| task());
        })?;
        result_receiver.recv().map_err(io::Error::other)?
    })
}

#[derive(Default)]
pub(crate) struct Pools {
    critical: Pool,
    bulk: Pool,
    disk: Pool,
    log: Pool,
    background: Pool,
    query: Pool,
}

impl Pools {
    pub(crate) fn start(node: NodeId, options: ThreadOptions) -> io::Result<Self> {
        let critical = options.get_critical_priority();
        // The call fails only if the embedding program has configured the global pool itself.
        let _ = rayon::ThreadPoolBuilder::new()
            .num_threads(options.critical_count)
            .thread_name(|index| format!("rayon-{index}"))
            .start_handler(move |_| critical.apply_to_thread())
            .build_global();
        let mut pools = Self::default();
        if matches!(node, NodeId::Shard(_)) {
            pools.bulk = Pool::with_core_count(options.critical_count.max(options.bulk_count));
        }
        add_threads(
            &pools.critical,
            "critical",
            options.critical_count.max(2),
            critical,
        )?;
        add_bulk_threads(&pools.bulk, options)?;
        let (log_count, background_count) = match node {
            NodeId::State { .. } => {
                let disk_count =
                    MAX_DISK_THREAD_COUNT.min(DISK_THREADS_PER_CORE * options.critical_count);
                add_threads(&pools.disk, "disk", disk_count, critical)?;
                (pools.disk).submit_task(0, Box::new(kiroa_storage::prepare_read_threads));
                (LOG_THREAD_COUNT, STATE_BACKGROUND_JOB_COUNT)
            }
            _ => (1, 1),
        };
        add_threads(&pools.log, "log", log_count, options.get_io_priority())?;
        // A replica rejoins only if it catches up faster than its peers commit, so beside other
        // programs these jobs need at least the share of a core that critical jobs get.
        let background_nice = options.background_nice.min(options.critical_nice);
        for (pool, name, nice) in [
            (&pools.background, "background", background_nice),
            (&pools.query, "query-job", options.background_nice),
        ] {
            add_rayon_threads(pool, name, background_count, options.background_count, nice)?;
        }
        Ok(pools)
    }

    pub(crate) fn submit_task(&self, class: JobClass, task: Task) {
        match class {
            JobClass::Critical => self.submit_critical_task(0, task),
            JobClass::Slice { height } => self.submit_critical_task(height, task),
            JobClass::Bulk { height } => self.bulk.submit_task(height, task),
            JobClass::Disk { height } => self.disk.submit_task(height, task),
            JobClass::Log => self.log.submit_task(0, task),
            JobClass::Background => self.background.submit_task(0, task),
            JobClass::Query => self.query.submit_task(0, task),
        }
    }

    /// Niceness alone leaves a critical job three quarters of a core that it shares with a signature
    /// thread, and pauses it until the kernel's next tick (journal/signatures-beside-blocks.md).
    fn submit_critical_task(&self, priority: u64, task: Task) {
        let claim = self.bulk.claim_core();
        let task = move || {
            task();
            drop(claim);
        };
        self.critical.submit_task(priority, Box::new(task));
    }

    fn list_pools(&self) -> [(&'static str, &Pool); 6] {
        [
            ("critical", &self.critical),
            ("bulk", &self.bulk),
            ("disk", &self.disk),
            ("log", &self.log),
            ("background", &self.background),
            ("query", &self.query),
        ]
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        for (class, pool) in self.list_pools() {
            let depth = pool.count_queued_tasks() as u64;
            metrics
                .add_gauge("queued_jobs", "Jobs that wait for a thread.", depth)
                .add_label("class", class);
        }
    }

    pub(crate) fn close(&self) {
        self.list_pools().iter().for_each(|(_, pool)| pool.close());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn catch_up_has_the_niceness_of_critical_jobs_and_queries_have_the_highest() {
        let node = NodeId::State {
            partition: 0,
            replica: 0,
        };
        let options = ThreadOptions::default().resolve_counts(node, &[node], 2);
        let pools = Pools::start(node, options).unwrap();
        let get_nice = |class| {
            let (sender, receiver) = mpsc::channel();
            let task = move || _ = sender.send(rustix::process::getpriority_process(None));
            pools.submit_task(class, Box::new(task));
            receiver.recv().unwrap().unwrap()
        };
        assert_eq!(get_nice(JobClass::Background), get_nice(JobClass::Critical));
        assert_eq!(get_nice(JobClass::Query), 19);
        pools.close();
    }

    #[test]
    fn job_runs_on_the_thread_that_dequeues_it_and_its_rayon_pool_has_one_niceness() {
        let get_nice = || rustix::process::getpriority_process(None).unwrap();
        let (pool, (sender, receiver)) = (Pool::default(), mpsc::channel());
        add_rayon_threads(&pool, "probe", 1, 2, 3).unwrap();
        let task = move || _ = sender.send(rayon::broadcast(|_| get_nice()));
        pool.submit_task(0, Box::new(task));
        assert_eq!(receiver.recv().unwrap(), [(get_nice() + 3).min(19); 2]);
        let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let names = threads.flat_map(|it| std::fs::read_to_string(it.path().join("comm")));
        assert_eq!(names.filter(|name| name == "probe-0\n").count(), 2);
        pool.close();
    }

    /// A known issue; see docs/known-issues.md. Each step of niceness divides a thread's weight by 1.25.
    #[test]
    #[should_panic(expected = "beside a busy program, queries get")]
    fn queries_get_the_share_of_a_core_that_signature_checks_get() {
        let compute_percent = |nice: u8| 100.0 / (1.0 + 1.25_f64.powi(nice.into()));
        let options = ThreadOptions::default();
        let [query_percent, bulk_percent] =
            [options.background_nice, options.bulk_nice].map(compute_percent);
        assert!(
            query_percent >= bulk_percent,
            "beside a busy program, queries get {query_percent:.1}% of a core"
        );
    }
}
