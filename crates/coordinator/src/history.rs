//! The most recent committed results.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kiroa_protocol::{
    Build, RECENT_HEADER_COUNT,
    api::{ApiError, BlockResult},
};
use kiroa_types::{Header, SubtreeRoot};

/// Consecutive committed results that end at the watermark; never empty.
pub(crate) struct History {
    /// This coordinator's build, whose rules are those of every result.
    build: Build,
    results: VecDeque<BlockResult>,
    /// The roots of all partitions by height, where they are known to fold to the header's root.
    partition_roots: BTreeMap<u64, Vec<SubtreeRoot>>,
}

impl History {
    pub(crate) fn new(base: Header, build: Build) -> Self {
        let mut history = Self {
            build,
            results: VecDeque::new(),
            partition_roots: BTreeMap::new(),
        };
        history.restart_from(base);
        history
    }

    /// Replaces the history with `header`.
    pub(crate) fn restart_from(&mut self, header: Header) {
        self.results = [self.create_result(header, None)].into();
        self.partition_roots.clear();
    }

    pub(crate) fn create_result(&self, header: Header, receipts: Option<Bytes>) -> BlockResult {
        let rules = self.build.compute_rules_digest(header.version.height);
        BlockResult {
            header,
            receipts,
            rules,
        }
    }

    pub(crate) fn committed_result(&self) -> &BlockResult {
        &self.results[self.results.len() - 1]
    }

    pub(crate) fn committed(&self) -> &Header {
        &self.committed_result().header
    }

    pub(crate) fn committed_height(&self) -> u64 {
        self.committed().version.height
    }

    pub(crate) fn check_committed(&self, height: u64) -> Result<(), ApiError> {
        let committed_height = self.committed_height();
        if height > committed_height {
            return Err(ApiError::NotCommitted {
                height,
                committed_height,
            });
        }
        Ok(())
    }

    pub(crate) fn get_result(&self, height: u64) -> Option<&BlockResult> {
        let age = usize::try_from(self.committed_height().checked_sub(height)?).ok()?;
        self.results.iter().nth_back(age)
    }

    /// Records the partitions' `roots` at the watermark.
    pub(crate) fn set_partition_roots(&mut self, roots: Vec<SubtreeRoot>) {
        self.partition_roots.insert(self.committed_height(), roots);
        if self.partition_roots.len() > RECENT_HEADER_COUNT {
            self.partition_roots.pop_first();
        }
    }

    pub(crate) fn clear_partition_roots(&mut self) {
        self.partition_roots.clear();
    }

    /// Lists the root of `partition` at each of the committed `headers`.
    pub(crate) fn list_roots(
        &self,
        partition: u16,
        headers: &[Header],
    ) -> Vec<Option<SubtreeRoot>> {
        let find_root = |header: &Header| {
            let roots = self.partition_roots.get(&header.version.height)?;
            roots.get(usize::from(partition)).copied()
        };
        headers.iter().map(find_root).collect()
    }

    /// Lists the headers above `height`, or only the last if there is none or the list would have a gap.
    pub(crate) fn list_headers_after(&self, height: u64) -> Vec<Header> {
        let missing_count = self.committed_height().saturating_sub(height);
        let count = if missing_count > self.results.len() as u64 {
            1
        } else {
            missing_count.max(1) as usize
        };
        self.results
            .range(self.results.len() - count..)
            .map(|result| result.header)
            .collect()
    }

    /// Appends a result. One that does not follow the watermark replaces the history.
    pub(crate) fn push_result(&mut self, result: BlockResult) {
        if self
            .committed()
            .version
            .derive_child(&result.header.block_hash)
            != result.header.version
        {
            self.results.clear();
        } else if self.results.len() == RECENT_HEADER_COUNT {
            self.results.pop_front();
        }
        self.results.push_back(result);
    }

    /// Adopts a replica's committed `headers` if they reach at least as high as the watermark.
    pub(crate) fn merge_headers(&mut self, headers: &[Header]) {
        let (Some(first), Some(last)) = (headers.first(), headers.last()) else {
            return;
        };
        let is_longer = last == self.committed() && self.get_result(first.version.height).is_none();
        if is_longer {
            self.restart_from(*first);
        }
        for &header in headers {
            if header.version.height > self.committed_height() {
                self.push_result(self.create_result(header, None));
            }
        }
    }
}
