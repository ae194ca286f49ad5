//! The order of the steps of a split.

use kiroa_types::{LayoutPhase, MembershipRecord, NodeId, PartitionId, RecordPosition};

use super::{Checker, get_partition};
use crate::{
    Trigger,
    report::{CheckResult, require},
};

impl Checker {
    /// Satisfies `trigger`, once for each layout.
    pub(super) fn record_split_step(&mut self, layout: u16, trigger: Trigger) {
        if layout > self.first_layout && !self.split_steps.contains(&(layout, trigger)) {
            self.split_steps.push((layout, trigger));
            self.satisfied_triggers.push(trigger);
        }
    }

    /// P3: the origin is a child's last pending record.
    pub(super) fn check_pending_record(
        &mut self,
        partition: PartitionId,
        record: &MembershipRecord,
    ) -> CheckResult {
        let history = &self.records[&partition];
        require!(
            !history.can_elect()
                || record.get_position() < history.get_durable_record().get_position()
                || self.is_beyond_tolerance,
            "P3",
            "partition {partition} gets {record:?} after {:?}",
            history.get_durable_record()
        );
        if record.sequence > 0 {
            self.record_split_step(partition.layout, Trigger::SplitPause);
        }
        Ok(())
    }

    /// P3: every voter of every child has synced the `origin`, which needs every commit.
    pub(super) fn check_seal(
        &mut self,
        partition: PartitionId,
        seal: &MembershipRecord,
        origin: RecordPosition,
    ) -> CheckResult {
        let commits = self.commits.iter();
        let last_commit = commits
            .rev()
            .find(|it| (it.layout, it.epoch) <= (partition.layout, seal.epoch));
        let height = last_commit.map_or(0, |commit| commit.header.version.height);
        for (child, history) in self.iter_layout(partition.layout + 1) {
            let record = history.find_record(origin);
            let has_synced =
                |&voter: &u16| self.get_replica(child, voter).highest_position >= origin;
            require!(
                self.is_beyond_tolerance
                    || record
                        .is_some_and(|it| it.required_height >= height
                            && it.set.voters.iter().all(has_synced)),
                "P3",
                "{seal:?} is issued at height {height}, but the voters of {record:?} in partition {child} lack that"
            );
        }
        self.coverage.count_event("check.seal");
        self.record_split_step(partition.layout + 1, Trigger::Seal);
        Ok(())
    }

    /// Lets `layout` elect from `origin`. P3: each of its quorums then has every commit.
    pub(super) fn enter_layout(&mut self, layout: u16, origin: RecordPosition) -> CheckResult {
        let children = self
            .iter_layout(layout)
            .filter(|(_, it)| !it.can_elect() && it.find_record(origin).is_some());
        for child in Vec::from_iter(children.map(|(child, _)| child)) {
            self.get_history_mut(child).set_origin(origin);
            if !self.is_beyond_tolerance {
                self.check_quorums(child)?;
            }
        }
        Ok(())
    }

    /// P3: an epoch with the first `record` begins in a new layout only after a durable seal.
    pub(super) fn check_origin(
        &mut self,
        partition: PartitionId,
        record: &MembershipRecord,
    ) -> CheckResult {
        let LayoutPhase::Serving { origin } = record.phase else {
            self.coverage.count_event("check.election_under_seal");
            return Ok(());
        };
        self.record_split_step(partition.layout, Trigger::LayoutAdoption);
        if self.records[&partition].can_elect() {
            return Ok(());
        }
        // The leader may have counted a disk that is lost by now.
        let parent = PartitionId {
            index: 0,
            layout: partition.layout - 1,
        };
        let is_seal = |it: &MembershipRecord| {
            it.phase == LayoutPhase::Sealed { successor: origin }
                && self.was_acknowledged(parent, it)
        };
        require!(
            self.is_beyond_tolerance
                || self.records[&parent].iter_selectable_records().any(is_seal),
            "P3",
            "partition {partition} begins with {record:?}, but its parents have {:?}",
            self.get_durable_record(parent)
        );
        self.enter_layout(partition.layout, origin)
    }

    /// Returns whether the next layout can elect without `layout`.
    pub(super) fn is_replaced(&self, layout: u16) -> bool {
        let mut children = self.iter_layout(layout + 1).peekable();
        layout < self.first_layout
            || children.peek().is_some()
                && children.all(|(child, history)| {
                    let mut records = history.iter_selectable_records();
                    records.any(|it| {
                        it.phase != LayoutPhase::Pending && self.was_acknowledged(child, it)
                    })
                })
    }

    /// P3: a parent leaves only after every child has a durable record of its own epochs.
    pub(crate) fn check_retirement(&mut self, node: NodeId) -> CheckResult {
        require!(
            self.is_replaced(get_partition(node).layout) || self.is_beyond_tolerance,
            "P3",
            "{node} leaves, but a child may still need its seal"
        );
        self.coverage.count_event("check.retirement");
        Ok(())
    }
}
