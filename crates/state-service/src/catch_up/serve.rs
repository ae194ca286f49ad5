//! Answering another replica. The serving side keeps no state between requests.

use std::sync::Arc;

use kiroa_protocol::JobClass;
use kiroa_storage::{CommittedHeader, Storage, StorageError};
use kiroa_trie::Store;
use kiroa_types::{NodeId, StateVersion};

use super::message::{
    CatchUpMessage, MAX_HELD_VERSIONS, MAX_REPLY_HEADERS, MAX_REPLY_RECORDS, RecordRange, Refusal,
    Reply, Request,
};
use crate::{
    Replica,
    jobs::{Context, Event},
    queries::convert_storage_error,
    replica::LoadedState,
};

/// Bound on the number of requests that are served at once.
const MAX_PEER_REQUESTS: usize = 8;

/// The durable chain at the time of a request, for use in a job.
struct DurableChain {
    storage: Arc<Storage>,
    store: Arc<Store>,
    /// Consecutive headers that end at the watermark. The last ones may not be in `storage` yet.
    recent_headers: Vec<CommittedHeader>,
    uncommitted: Vec<StateVersion>,
}

impl From<StorageError> for Refusal {
    fn from(error: StorageError) -> Self {
        convert_storage_error(error);
        Self::Unavailable
    }
}

impl DurableChain {
    fn new(state: &LoadedState) -> Self {
        let chain = &state.chain;
        let logged = chain.logged.iter().copied();
        Self {
            storage: state.storage.clone(),
            store: chain.store.clone(),
            recent_headers: chain.committed.iter().map(|block| block.header).collect(),
            uncommitted: logged
                .filter(|&version| chain.is_durable(version))
                .collect(),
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
        target: StateVersion,
        header_height: u64,
        max_bytes: usize,
    ) -> Result<RecordRange, Refusal> {
        let record_count = (target.height - base.height).min(MAX_REPLY_RECORDS as u64);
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
        // A new epoch may have replaced the uncommitted records since the request arrived.
        if !self.contains_version(last)? {
            return Err(Refusal::TargetMissing);
        }
        let max_header_height = header_height.saturating_add(MAX_REPLY_HEADERS as u64);
        Ok(RecordRange {
            base,
            records,
            headers: self.read_headers(header_height, last.height.min(max_header_height))?,
        })
    }

    fn answer_request(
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
            } => {
                let base = self.find_common_version(target, &held_versions)?;
                Reply::Records(self.read_range(base, target, header_height, max_bytes)?)
            }
            Request::Piece(request) => Reply::Piece(self.storage.serve(&self.store, &request)?),
        })
    }
}

impl Replica {
    /// Serves a request in a job. An unverified replica serves too: after a restart of the whole
    /// cluster no replica votes until a majority holds `start`.
    pub(super) fn serve_peer(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        id: u64,
        target: StateVersion,
        request: Request,
    ) {
        let has_capacity = self.running_jobs.peer_request_count < MAX_PEER_REQUESTS;
        let state = self.state.get_loaded();
        let Some(state) = state.filter(|state| has_capacity && !state.is_replaying) else {
            let reply = Err(Refusal::Unavailable);
            let message = CatchUpMessage::Reply { id, reply };
            return context.outbox.send_message(peer, message);
        };
        self.running_jobs.peer_request_count += 1;
        self.counters.catch_up_served_requests += 1;
        let (chain, max_bytes) = (DurableChain::new(state), self.options.catch_up_reply_bytes);
        context.run_job(JobClass::Background, move || {
            let reply = chain.answer_request(target, request, max_bytes);
            Event::PeerAnswered(peer, CatchUpMessage::Reply { id, reply }.into())
        });
    }
}
