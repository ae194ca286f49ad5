//! The change to ledger rules 2 on a running cluster.

use std::time::Duration;

use super::World;
use crate::{DiskOutcome, report::CheckResult};

/// The cause with which a node stops before a height for which its file has other rules.
const OUTDATED_RULES: &str = "cluster.toml has other rules for the next height";

impl World<'_> {
    /// Gives every node a `cluster.toml` with rules 2 after `block_count` more blocks. A process that
    /// starts from now on has that schedule.
    pub(super) fn schedule_rules(&mut self, block_count: u64) -> CheckResult {
        let height = self.checker.oracle.schedule_rules(block_count)?;
        self.trace_line(format_args!("rules 2 are scheduled for height {height}"));
        self.checker.coverage.count_event("rules.scheduled");
        let oracle = &self.checker.oracle;
        self.shard_runtimes = [false, true].map(|it| oracle.create_node_runtime(it) as _);
        for index in 0..self.nodes.len() {
            let Some(process) = &mut self.nodes[index].process else {
                continue;
            };
            let is_set = process.set_height_limit(height, OUTDATED_RULES);
            self.nodes[index].has_outdated_rules = true;
            // An unexpected message has claimed a higher commit, so the node reports a reload failure.
            if !is_set {
                self.crash_node(index, DiskOutcome::Intact, Duration::ZERO);
            }
        }
        Ok(())
    }

    /// Restarts the node, and returns true, if it stops with `error` for the published schedule.
    pub(super) fn restart_outdated_node(&mut self, index: usize, error: &str) -> bool {
        let is_outdated = self.nodes[index].has_outdated_rules && error == OUTDATED_RULES;
        if is_outdated {
            self.checker.coverage.count_event("stop.outdated_rules");
            self.crash_node(index, DiskOutcome::Intact, Duration::ZERO);
        }
        is_outdated
    }
}
