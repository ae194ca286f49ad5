//! Answering another replica. The serving side keeps no state between requests.

use std::sync::Arc;

use kiroa_storage::{ChildFilter, CommittedHeader, Storage, StorageError};
use kiroa_trie::Store;
use kiroa_types::StateVersion;

use super::message::{
    MAX_HELD_VERSIONS, MAX_REPLY_HEADERS, MAX_REPLY_RECORDS, RecordRange, Refusal, Reply, Request,
    SourceRules,
};
use crate::{chain::Chain, error::convert_storage_error};

/// The durable chain at the time of a request, for use in a job.
pub(super) struct DurableChain {
    storage: Arc<Storage>,
    store: Arc<Store>,
    /// Consecutive headers that end at the watermark. The last ones may not be in `storage` yet.
    recent_headers: Vec<CommittedHeader>,
    uncommitted: Vec<StateVersion>,
    /// The replica's promise.
    epoch: u64,
    watermark_height: u64,
    /// The records up to this height have the outcomes of `epoch`.
    confirmed_height: u64,
}

impl From<StorageError> for Refusal {
    fn from(error: StorageError) -> Self {
        convert_storage_error(error);
        Self::Unavailable
    }
}

impl DurableChain {
    pub(super) fn new(chain: &Chain, storage: &Arc<Storage>, epoch: u64) -> Self {
        Self {
            storage: storage.clone(),
            store: chain.store().clone(),
            recent_headers: chain.headers().iter_recent(usize::MAX).collect(),
            uncommitted: chain
                .iter_logged()
                .filter(|&version| chain.is_durable(version))
                .collect(),
            epoch,
            watermark_height: chain.get_watermark().height,
            confirmed_height: (chain.find_unconfirmed()).map_or(u64::MAX, |it| it.height - 1),
        }
    }

    /// Reads the committed headers after `previous_height`, up to `last_height` at most.
    fn read_headers(
        &self,
        previous_height: u64,
        last_height: u64,
    ) -> Result<Vec<CommittedHeader>, Refusal> {
        let heights = previous_height.saturating_add(1)..last_height.saturating_add(1);
        let mut headers = self.storage.read_headers(heights.clone())?;
        let next_height = heights.start + headers.len() as u64;
        let recent = self.recent_headers.iter();
        let recent = recent.skip_while(|header| header.get_height() != next_height);
        headers.extend(recent.take_while(|header| heights.contains(&header.get_height())));
        Ok(headers)
    }

    fn contains_version(&self, version: StateVersion) -> Result<bool, Refusal> {
        let is_match = |header: &CommittedHeader| header.header.version == version;
        Ok(self.uncommitted.contains(&version)
            || self.recent_headers.iter().any(is_match)
            || (self.storage.read_header(version.height)?).is_some_and(|header| is_match(&header)))
    }

    fn find_common_version(
        &self,
        target: StateVersion,
        held_versions: &[StateVersion],
    ) -> Result<StateVersion, Refusal> {
        for &version in held_versions.iter().rev().take(MAX_HELD_VERSIONS) {
            if version.height <= target.height && self.contains_version(version)? {
                return Ok(version);
            }
        }
        Err(Refusal::NoCommonVersion)
    }

    fn read_range(
        &self,
        base: StateVersion,
        last_height: u64,
        header_height: u64,
        max_bytes: usize,
    ) -> Result<RecordRange, Refusal> {
        let record_count = last_height
            .saturating_sub(base.height)
            .min(MAX_REPLY_RECORDS as u64);
        let heights = base.height + 1..base.height + 1 + record_count;
        let records = self.storage.read_blocks(heights.clone(), max_bytes)?;
        if records.is_empty() && record_count > 0 {
            return Err(
                match heights.start < self.storage.get_block_heights().start {
                    true => Refusal::LogTruncated,
                    false => Refusal::TargetMissing,
                },
            );
        }
        let last = records.last().map_or(base, |record| record.version);
        let max_header_height = header_height.saturating_add(MAX_REPLY_HEADERS as u64);
        Ok(RecordRange {
            base,
            records,
            headers: self.read_headers(header_height, last.height.min(max_header_height))?,
        })
    }

    /// Call it after [`Self::answer_request`], whose pieces follow later commits.
    pub(super) fn describe_rules(&self) -> SourceRules {
        let committed_height = self
            .watermark_height
            .max(self.storage.get_committed().get_height());
        let logged_height = self.uncommitted.last().map_or(0, |version| version.height);
        SourceRules {
            rules: self.storage.rules().clone(),
            committed_height,
            last_height: committed_height.max(logged_height),
        }
    }

    /// Restricts `reply` to the child with index `partition`.
    pub(super) fn restrict_reply(
        &self,
        mut reply: Reply,
        partition: u16,
    ) -> Result<Reply, Refusal> {
        let filter = ChildFilter::new(&self.storage, &self.store, partition);
        match &mut reply {
            Reply::Records(range) => {
                for record in &mut range.records {
                    filter.restrict_block(record)?;
                }
                for header in &mut range.headers {
                    filter.restrict_header(header);
                }
            }
            Reply::Piece(piece) => filter.restrict_piece(piece)?,
        }
        Ok(reply)
    }

    pub(super) fn answer_request(
        &self,
        target: StateVersion,
        request: Request,
        max_bytes: usize,
    ) -> Result<Reply, Refusal> {
        if !self.contains_version(target)? {
            return Err(Refusal::TargetMissing);
        }
        Ok(match request {
            Request::Records {
                held_versions,
                header_height,
                epoch,
            } => {
                let base = self.find_common_version(target, &held_versions)?;
                let last_height = target.height.min(match epoch == self.epoch {
                    true => self.confirmed_height,
                    false => self.watermark_height,
                });
                Reply::Records(self.read_range(base, last_height, header_height, max_bytes)?)
            }
            Request::Piece(request) => Reply::Piece(self.storage.serve(&self.store, &request)?),
        })
    }
}
