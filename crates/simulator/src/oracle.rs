//! The reference's result for every version that the client or a coordinator names.

use std::sync::{Arc, atomic::Ordering};

use foldhash::HashMap;
use kiroa_ledger::Genesis;
use kiroa_reference::Reference;
use kiroa_types::{
    Block, Hash, Header, PartitionId, Partitioning, Rules, Runtime, SessionId, StateVersion,
    SubtreeRoot,
};

use crate::{
    report::{CheckResult, require, violation},
    runtime::ObservedLedger,
};

/// The state and results after one block.
pub(crate) struct ExpectedVersion {
    pub(crate) state: Reference,
    pub(crate) statuses: Vec<u8>,
    /// By layout and index.
    partition_roots: Vec<Vec<SubtreeRoot>>,
    /// Genesis is its own parent.
    pub(crate) parent: StateVersion,
}

impl ExpectedVersion {
    pub(crate) fn get_root(&self, partition: PartitionId) -> SubtreeRoot {
        self.partition_roots[usize::from(partition.layout)][usize::from(partition.index)]
    }
}

/// A tree of versions. A block that was built for one parent may execute on another, because a
/// submission does not name its parent.
pub(crate) struct Oracle {
    runtime: Arc<ObservedLedger>,
    layouts: Vec<Partitioning>,
    base: Header,
    versions: HashMap<StateVersion, ExpectedVersion>,
    blocks: HashMap<Hash, Block>,
}

impl Oracle {
    pub(crate) fn new(
        runtime: Arc<ObservedLedger>,
        genesis: &Genesis,
        layouts: Vec<Partitioning>,
    ) -> Self {
        let state = Reference::new(runtime.clone(), genesis);
        let base = *state.header();
        let mut oracle = Self {
            runtime,
            layouts,
            base,
            versions: HashMap::default(),
            blocks: HashMap::default(),
        };
        oracle.insert_version(state, Vec::new(), base.version);
        oracle
    }

    /// Executes `block` on the base and makes the result the base, as a snapshot import does.
    pub(crate) fn advance_base(&mut self, block: Block) -> CheckResult {
        let version = self.add_block(self.base.version, block)?;
        self.base = self.get_header(version)?;
        Ok(())
    }

    /// Lists the headers from genesis to the base.
    pub(crate) fn list_base_history(&self) -> Vec<Header> {
        self.list_history(self.base.version)
    }

    /// Lists the headers from genesis to the known version `tip`.
    pub(crate) fn list_history(&self, tip: StateVersion) -> Vec<Header> {
        let get_parent = |header: &Header| {
            let parent = self.versions[&header.version].parent;
            (parent != header.version).then(|| *self.versions[&parent].state.header())
        };
        let mut headers: Vec<_> =
            std::iter::successors(Some(*self.versions[&tip].state.header()), get_parent).collect();
        headers.reverse();
        headers
    }

    /// Returns the base's sorted records in `partition`, packed as in a snapshot.
    pub(crate) fn pack_base_records(&self, partition: u16) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (key, value) in self.versions[&self.base.version].state.list_records() {
            if self.layouts[0].find_partition(&key) == partition {
                bytes.extend(key.0);
                bytes.push(value.as_bytes().len() as u8);
                bytes.extend(value.as_bytes());
            }
        }
        bytes
    }

    pub(crate) fn base(&self) -> Header {
        self.base
    }

    fn insert_version(&mut self, state: Reference, statuses: Vec<u8>, parent: StateVersion) {
        let partition_roots =
            Vec::from_iter(self.layouts.iter().map(|&it| state.get_partition_roots(it)));
        self.versions.insert(
            state.header().version,
            ExpectedVersion {
                state,
                statuses,
                partition_roots,
                parent,
            },
        );
    }

    /// Registers `block` and returns the version that it produces on `parent`.
    pub(crate) fn add_block(
        &mut self,
        parent: StateVersion,
        block: Block,
    ) -> CheckResult<StateVersion> {
        let session = SessionId {
            height: block.context().height,
            base_version: parent,
            block_hash: block.compute_hash(),
        };
        self.blocks.insert(session.block_hash, block);
        self.execute_session(&session)
    }

    /// Executes `session` unless its result is known, and returns its version.
    pub(crate) fn execute_session(&mut self, session: &SessionId) -> CheckResult<StateVersion> {
        let version = session.derive_version();
        if !self.versions.contains_key(&version) {
            self.execute_block(session.base_version, &session.block_hash)?;
        }
        Ok(version)
    }

    /// Executes a block on `parent`, and replaces any earlier result of that version.
    fn execute_block(&mut self, parent: StateVersion, block_hash: &Hash) -> CheckResult {
        let mut state = self.get_version(parent)?.state.clone();
        let result = state
            .execute_block(self.get_block(block_hash)?)
            .map_err(|error| violation!("P3", "block {block_hash} on {parent}: {error}"))?;
        if self.get_rules() != Rules::default() && !self.has_rules_2(parent.height + 1) {
            // This also records the inputs of the shards that lack the schedule.
            let height = self.runtime.version_2_height.swap(0, Ordering::Relaxed);
            let header = self.repeat_block(parent, block_hash);
            (self.runtime.version_2_height).store(height, Ordering::Relaxed);
            require!(
                header? == Some(result.header),
                "P1",
                "the schedule changes the result of block {block_hash} on {parent}"
            );
        }
        self.insert_version(state, result.statuses, parent);
        Ok(())
    }

    /// Executes a block on `parent`, and returns its header without keeping the version.
    fn repeat_block(&self, parent: StateVersion, block_hash: &Hash) -> CheckResult<Option<Header>> {
        let mut state = self.get_version(parent)?.state.clone();
        let result = state.execute_block(self.get_block(block_hash)?);
        Ok(result.ok().map(|result| result.header))
    }

    /// Schedules rules 2 for `block_count` blocks after the highest known one, and returns their height.
    pub(crate) fn schedule_rules(&mut self, block_count: u64) -> CheckResult<u64> {
        let heights = self.versions.keys().map(|version| version.height);
        let height = heights.fold(1, u64::max) + block_count + 1;
        (self.runtime.version_2_height).store(height, Ordering::Relaxed);
        // A shard with the schedule may execute any known block, and its inputs must be recorded.
        for (_, expected) in self
            .versions
            .iter()
            .filter(|(version, _)| version.height > 0)
        {
            self.repeat_block(expected.parent, &expected.state.header().block_hash)?;
        }
        Ok(height)
    }

    /// Returns the chain's schedule.
    pub(crate) fn get_rules(&self) -> Rules {
        self.runtime.get_rules()
    }

    pub(crate) fn has_rules_2(&self, height: u64) -> bool {
        self.get_rules().get_version(height) == 2
    }

    /// Returns the runtime of a node that starts now.
    pub(crate) fn create_node_runtime(&self, has_changed_rules: bool) -> Arc<ObservedLedger> {
        let version_2_height = self.runtime.version_2_height.load(Ordering::Relaxed);
        Arc::new(ObservedLedger {
            log: self.runtime.log.clone(),
            is_reference: false,
            has_changed_rules: has_changed_rules.into(),
            version_2_height: version_2_height.into(),
            ..*self.runtime
        })
    }

    /// Makes `header` the result of its version, if one build's rules give it on the parent's result.
    /// Returns whether those are the changed rules.
    pub(crate) fn adopt_result(&mut self, header: &Header) -> CheckResult<bool> {
        let parent = self.get_version(header.version)?.parent;
        for has_changed_rules in [false, true] {
            (self.runtime.has_changed_rules).store(has_changed_rules, Ordering::Relaxed);
            self.execute_block(parent, &header.block_hash)?;
            if self.get_header(header.version)? == *header {
                return Ok(has_changed_rules);
            }
        }
        Err(violation!(
            "P1",
            "no build gives {header:?} on the committed result {:?}",
            self.get_header(parent)?
        ))
    }

    pub(crate) fn get_version(&self, version: StateVersion) -> CheckResult<&ExpectedVersion> {
        let expected = self.versions.get(&version);
        expected.ok_or_else(|| {
            violation!(
                "P1",
                "no sequence of submitted blocks produces version {version}"
            )
        })
    }

    pub(crate) fn get_header(&self, version: StateVersion) -> CheckResult<Header> {
        Ok(*self.get_version(version)?.state.header())
    }

    pub(crate) fn get_block(&self, block_hash: &Hash) -> CheckResult<&Block> {
        let block = self.blocks.get(block_hash);
        block.ok_or_else(|| violation!("P1", "the client never built block {block_hash}"))
    }

    /// Lists the ancestors of `version` above `base_height` and `version` itself, lowest first.
    pub(crate) fn list_path(
        &self,
        base_height: u64,
        mut version: StateVersion,
    ) -> CheckResult<Vec<StateVersion>> {
        let mut path = Vec::new();
        while version.height > base_height {
            path.push(version);
            version = self.get_version(version)?.parent;
        }
        path.reverse();
        Ok(path)
    }

    /// Returns whether `ancestor` is `version` or one of its ancestors.
    pub(crate) fn is_ancestor(
        &self,
        ancestor: StateVersion,
        mut version: StateVersion,
    ) -> CheckResult<bool> {
        while version.height > ancestor.height {
            version = self.get_version(version)?.parent;
        }
        Ok(version == ancestor)
    }
}
