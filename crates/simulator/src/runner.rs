//! Execution of one scenario or of many seeds.

use std::{collections::BTreeMap, io::Write, ops::Range, panic::AssertUnwindSafe, time::Duration};

use crate::{
    Coverage, Report, Scenario, Violation, node_log::capture_log, report::violation, world::World,
};

/// Runs `scenario` to its end or to its first violation.
pub fn run_scenario(scenario: &Scenario) -> Report {
    run_on_own_thread(scenario, None)
}

/// Runs `scenario` and writes one line to `trace` for each message, fault and response.
pub fn trace_scenario(scenario: &Scenario, trace: &mut (dyn Write + Send)) -> Report {
    run_on_own_thread(scenario, Some(trace))
}

/// A pool of one thread keeps jobs that use rayon sequential. The thread's name puts the seed in a
/// panic message, also in a build that aborts on panic.
fn run_on_own_thread<'a>(
    scenario: &'a Scenario,
    trace: Option<&'a mut (dyn Write + Send)>,
) -> Report {
    let seed = scenario.seed;
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .thread_name(move |_| format!("seed-{seed}"));
    let pool = pool.build().expect("the system can start one thread");
    let run = AssertUnwindSafe(|| {
        pool.install(|| {
            let _log_guard = trace.is_some().then(capture_log);
            World::new(scenario, trace).run_phases()
        })
    });
    std::panic::catch_unwind(run).unwrap_or_else(|payload| {
        let message = payload
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(payload.downcast_ref::<&str>().copied());
        Report {
            violation: Some(violation!("panic", "{}", message.unwrap_or_default())),
            ..Report::default()
        }
    })
}

/// The combined outcome of many seeds.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// The violation of each failed seed.
    pub failures: BTreeMap<u64, Violation>,
    /// The total simulated time.
    pub simulated_time: Duration,
    /// The sum of all counters.
    pub coverage: Coverage,
}

impl Summary {
    /// Adds the outcome of `seed`.
    pub fn add_report(&mut self, seed: u64, report: Report) {
        self.failures
            .extend(report.violation.map(|violation| (seed, violation)));
        self.simulated_time += report.simulated_time;
        self.coverage.merge_counts(report.coverage);
    }
}

/// Runs [`Scenario::from_seed`] for each of `seeds`, `thread_count` at a time, and passes each
/// report to `observe` as it finishes.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    observe: impl Fn(u64, &Report) + Sync,
) -> Summary {
    let summary = parking_lot::Mutex::new(Summary::default());
    let remaining = parking_lot::Mutex::new(seeds);
    let take_seed = || remaining.lock().next();
    // Plain threads, because a rayon worker that waits for another pool starts further seeds.
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let report = run_scenario(&Scenario::from_seed(seed));
                    observe(seed, &report);
                    summary.lock().add_report(seed, report);
                }
            });
        }
    });
    summary.into_inner()
}
