//! Consecutive blocks that share a planner and a serial executor, and when each may be sealed.

use std::collections::VecDeque;

use bytes::Bytes;
use kiroa_planner::{ChainPlanner, Plan, PlanError};
use kiroa_protocol::{ChainAssignment, Tag};
use kiroa_types::StateVersion;

use crate::{CoordinatorOptions, Overlap};

/// One job adds at most this many blocks to a planner. More would delay the first one's programs.
const MAX_STEP_BLOCKS: usize = 4;

/// A plan, or the reason that there is none, for each of some attempts.
pub(super) type Plans = Vec<(Tag, Result<Plan, PlanError>)>;

/// A block whose programs are not fixed yet.
struct UnsealedBlock {
    tag: Tag,
    read_height: u64,
}

pub(super) struct Chain {
    assignment: ChainAssignment,
    /// `None` while a job has it, and after an invalid summary.
    planner: Option<Box<ChainPlanner>>,
    /// From the read version of the next block to its base version. Empty once the chain is closed.
    window: VecDeque<StateVersion>,
    unsealed: VecDeque<UnsealedBlock>,
    /// The number of `unsealed` blocks that the planner has.
    pushed_count: usize,
    block_count: u64,
}

/// Work for a chain's planner: some blocks to add, then some to seal.
pub(super) struct PlanningStep {
    planner: Box<ChainPlanner>,
    pushed: Vec<(Tag, u64, Vec<Bytes>)>,
    sealed: Vec<Tag>,
}

impl PlanningStep {
    /// Keeps the planner if it refuses the block, so that no later block of the chain is planned.
    pub(super) fn run(mut self) -> (Option<Box<ChainPlanner>>, Plans) {
        for (tag, read_height, summaries) in self.pushed {
            if let Err(error) =
                (self.planner).push_block(tag.session.height, read_height, &summaries)
            {
                return (None, vec![(tag, Err(error))]);
            }
        }
        let plans = self.planner.plan_blocks(self.sealed.len());
        assert_eq!(plans.len(), self.sealed.len(), "sealed blocks were pushed");
        let plans = std::iter::zip(self.sealed, plans.into_iter().map(Ok)).collect();
        (Some(self.planner), plans)
    }
}

impl Chain {
    pub(super) fn new(assignment: ChainAssignment, base_version: StateVersion) -> Self {
        Self {
            assignment,
            planner: Some(Box::new(ChainPlanner::new())),
            window: [base_version].into(),
            unsealed: VecDeque::new(),
            pushed_count: 0,
            block_count: 0,
        }
    }

    pub(super) fn assignment(&self) -> ChainAssignment {
        self.assignment
    }

    /// Returns the version at which a block on `base_version` reads, if it can join this chain.
    pub(super) fn find_read_version(&self, base_version: StateVersion) -> Option<StateVersion> {
        let is_next = self.window.back() == Some(&base_version);
        self.window.front().copied().filter(|_| is_next)
    }

    /// Appends the block of `tag`, while `backlog` final blocks are unexecuted.
    pub(super) fn append_block(&mut self, tag: Tag, backlog: usize, options: &CoordinatorOptions) {
        let read_version = self.find_read_version(tag.session.base_version);
        let read_height = read_version.expect("the block extends the chain").height;
        self.unsealed.push_back(UnsealedBlock { tag, read_height });
        self.block_count += 1;
        self.window.push_back(tag.session.derive_version());
        let (depth, max_depth) = (self.window.len() - 1, options.lookback_depth as usize);
        match options.overlap {
            Overlap::Lookback => {
                let next_depth = depth
                    .min(max_depth)
                    .min(backlog / options.backlog_per_lookback_block);
                self.window.drain(..depth - next_depth);
            }
            Overlap::Windows | Overlap::None if depth > max_depth => self.close(),
            Overlap::Windows | Overlap::None => {}
        }
    }

    /// Returns whether blocks arrive before their parents commit, and can still join this chain.
    pub(super) fn is_growing(&self) -> bool {
        self.block_count > 1 && !self.window.is_empty()
    }

    /// Admits no further block, so that all can be sealed.
    pub(super) fn close(&mut self) {
        self.window.clear();
    }

    /// Returns whether a block that is not in the chain yet could read below `height`.
    pub(super) fn awaits_descendants(&self, height: u64) -> bool {
        (self.window.front()).is_some_and(|read_version| read_version.height < height)
    }

    pub(super) fn is_finished(&self) -> bool {
        self.window.is_empty() && self.unsealed.is_empty() && self.planner.is_some()
    }

    /// Returns the block whose summaries the planner needs next.
    pub(super) fn find_unpushed_block(&self) -> Option<Tag> {
        Some(self.unsealed.get(self.pushed_count)?.tag)
    }

    /// Returns the planner's next work. `find_summaries` returns a block's once all have arrived.
    ///
    /// A block's plan exports what later blocks need of its changes. So it is sealed only when the
    /// planner has every block that reads below it (P2).
    pub(super) fn start_step(
        &mut self,
        find_summaries: impl Fn(&Tag) -> Option<Vec<Bytes>>,
    ) -> Option<PlanningStep> {
        self.planner.as_ref()?;
        let unpushed = self
            .unsealed
            .range(self.pushed_count..)
            .take(MAX_STEP_BLOCKS);
        let pushed: Vec<_> = unpushed
            .map_while(|block| Some((block.tag, block.read_height, find_summaries(&block.tag)?)))
            .collect();
        self.pushed_count += pushed.len();
        let mut sealed = Vec::new();
        while let Some(&UnsealedBlock { tag, .. }) = self.unsealed.front()
            && !self.awaits_descendants(tag.session.height)
            && (self.unsealed.get(self.pushed_count))
                .is_none_or(|unpushed| unpushed.read_height >= tag.session.height)
        {
            self.unsealed.pop_front();
            self.pushed_count -= 1;
            sealed.push(tag);
        }
        let planner = (self.planner).take_if(|_| !pushed.is_empty() || !sealed.is_empty())?;
        Some(PlanningStep {
            planner,
            pushed,
            sealed,
        })
    }

    /// Seals the block of `tag` with the result of `create_plan` instead of the planner's, if it
    /// reads at its base and no later block can read below it. The planner then needs none of its
    /// summaries (P2).
    pub(super) fn seal_lone_block(
        &mut self,
        tag: Tag,
        create_plan: impl FnOnce() -> Option<Plan>,
    ) -> Option<Plan> {
        let is_lone = self.unsealed.len() == 1
            && self.pushed_count == 0
            && self.planner.is_some()
            && (self.unsealed[0].tag, self.unsealed[0].read_height)
                == (tag, tag.session.base_version.height)
            && !self.awaits_descendants(tag.session.height);
        let plan = is_lone.then(create_plan)??;
        self.unsealed.clear();
        self.planner = Some(Box::new(ChainPlanner::new()));
        Some(plan)
    }

    pub(super) fn finish_step(&mut self, planner: Box<ChainPlanner>) {
        self.planner = Some(planner);
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{AttemptId, Hash, SessionId};

    use super::*;

    fn create_tag(base_version: StateVersion, height: u64) -> Tag {
        let session = SessionId {
            height,
            base_version,
            block_hash: Hash::ZERO,
        };
        let attempt = AttemptId {
            epoch: 1,
            sequence: height,
            plan_hash: Hash::ZERO,
        };
        Tag { session, attempt }
    }

    /// Appends and pushes a block for each of `backlogs` at a maximum depth of 2, and returns for
    /// each its read height and the heights that its push sealed.
    fn trace_chain(overlap: Overlap, backlogs: [usize; 5]) -> Vec<(u64, Vec<u64>)> {
        let options = CoordinatorOptions {
            overlap,
            lookback_depth: 2,
            ..CoordinatorOptions::default()
        };
        let mut base_version = StateVersion::default();
        let mut chain = Chain::new(ChainAssignment::default(), base_version);
        let append_block = |(height, backlog)| {
            let read_height = chain.find_read_version(base_version)?.height;
            let tag = create_tag(base_version, height);
            base_version = tag.session.derive_version();
            chain.append_block(tag, backlog, &options);
            assert!(
                chain.start_step(|_| None).is_none(),
                "sealed before the push"
            );
            let step = chain.start_step(|_| Some(Vec::new())).unwrap();
            chain.finish_step(step.planner);
            let sealed = step.sealed.iter().map(|tag| tag.session.height);
            Some((read_height, sealed.collect()))
        };
        (1..).zip(backlogs).map_while(append_block).collect()
    }

    #[test]
    fn p2_block_is_sealed_after_the_last_block_that_reads_below_it() {
        let expected = [
            (0, vec![]),
            (0, vec![]),
            (0, vec![1]),
            (1, vec![2]),
            (2, vec![3]),
        ];
        assert_eq!(trace_chain(Overlap::Lookback, [100; 5]), expected);
    }

    #[test]
    fn p2_only_a_block_outside_every_other_window_is_sealed_without_the_planner() {
        let options = CoordinatorOptions::default();
        let mut base_version = StateVersion::default();
        let mut chain = Chain::new(ChainAssignment::default(), base_version);
        // The third block is in the window of the fourth.
        let results = [(1, 1), (2, 1), (3, 3), (4, 1), (5, 1)].map(|(height, backlog)| {
            let tag = create_tag(base_version, height);
            base_version = tag.session.derive_version();
            chain.append_block(tag, backlog, &options);
            let create_plan = || kiroa_planner::plan_compared_block(&[]);
            let is_sealed = chain.seal_lone_block(tag, create_plan).is_some();
            if let Some(step) = chain.start_step(|_| Some(Vec::new())) {
                chain.finish_step(step.run().0.expect("the planner accepts the block"));
            }
            assert_eq!(chain.is_growing(), height > 1);
            is_sealed
        });
        assert_eq!(results, [true, true, false, false, true]);
    }

    #[test]
    fn depth_follows_a_draining_backlog() {
        let expected = [
            (0, vec![]),
            (0, vec![]),
            (0, vec![1, 2]),
            (2, vec![3, 4]),
            (4, vec![5]),
        ];
        assert_eq!(trace_chain(Overlap::Lookback, [6, 6, 3, 2, 1]), expected);
    }

    #[test]
    fn window_reads_at_one_version_and_is_sealed_whole() {
        let expected = [(0, vec![]), (0, vec![]), (0, vec![1, 2, 3])];
        assert_eq!(trace_chain(Overlap::Windows, [100; 5]), expected);
    }
}
