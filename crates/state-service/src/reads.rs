//! The shards' reads (P2): each is answered at its session's base version, parked or refused.

use kiroa_protocol::{Body, Envelope, JobClass, ReadId, ReadRefusal, Tag};
use kiroa_trie::StoreError;
use kiroa_types::{KeyList, NodeId, StateVersion, ValueList, limits::MAX_LIVE_SESSIONS};

use crate::{
    Replica,
    jobs::{Context, Event},
};

/// Bound on the number of parked and running reads.
const MAX_PENDING_READS: usize = 16_384;
/// Bound on the key bytes of parked and running reads.
const MAX_PENDING_READ_BYTES: usize = 512 << 20;
/// A read further above the watermark is refused, since the replica lags by many blocks.
const MAX_PARKED_DEPTH: u64 = MAX_LIVE_SESSIONS as u64 + 8;

pub(crate) struct Read {
    pub(crate) shard: NodeId,
    pub(crate) id: ReadId,
    pub(crate) keys: KeyList,
}

impl Read {
    fn count_bytes(&self) -> usize {
        self.keys.as_bytes().len()
    }
}

/// Maps the failure of a read or proof to the reason given to its sender.
pub(crate) fn convert_store_error(error: StoreError) -> ReadRefusal {
    match error {
        StoreError::ForeignKey { .. } => ReadRefusal::ForeignKey,
        _ => ReadRefusal::VersionUnavailable,
    }
}

impl Replica {
    pub(crate) fn iter_parked_reads(&self) -> impl Iterator<Item = &Read> {
        let states = self.fence.iter_states();
        states.flat_map(|(_, state)| &state.parked_reads)
    }

    pub(crate) fn handle_read(&mut self, context: &mut Context, tag: Tag, read: Read) {
        let mut count = self.running_jobs.read_count;
        let mut byte_count = self.running_jobs.read_bytes + read.count_bytes();
        for parked in self.iter_parked_reads() {
            count += 1;
            byte_count += parked.count_bytes();
        }
        if count >= MAX_PENDING_READS || byte_count > MAX_PENDING_READ_BYTES {
            self.send_read_reply(context, tag, &read, Err(ReadRefusal::Overloaded));
        } else {
            self.dispatch_read(context, tag, read);
        }
    }

    /// Returns whether `version` can be read now, or else may be staged soon.
    fn check_readable(&self, version: StateVersion) -> Result<bool, ReadRefusal> {
        let chain = &self.state.get_voting()?.chain;
        match version.height.saturating_sub(chain.get_watermark().height) {
            _ if chain.contains_version(version) => Ok(true),
            0 if chain.store.contains_version(version) => Ok(true),
            0 => Err(ReadRefusal::VersionUnavailable),
            1..=MAX_PARKED_DEPTH => Ok(false),
            _ => Err(ReadRefusal::NotCaughtUp),
        }
    }

    fn dispatch_read(&mut self, context: &mut Context, tag: Tag, read: Read) {
        let version = tag.session.base_version;
        match (self.check_readable(version), self.state.get_loaded()) {
            (Ok(true), Some(state)) => {
                self.running_jobs.read_count += 1;
                self.running_jobs.read_bytes += read.count_bytes();
                let store = state.chain.store.clone();
                context.run_job(JobClass::Critical, move || {
                    let values = store.read(version, read.keys.as_keys());
                    Event::Read(tag, read, values)
                });
            }
            (Ok(_), _) => {
                if let Some((_, state)) = self.fence.get_state(&tag) {
                    state.parked_reads.push(read);
                }
            }
            (Err(refusal), _) => self.send_read_reply(context, tag, &read, Err(refusal)),
        }
    }

    /// Starts or refuses the parked reads that no longer have to wait.
    pub(crate) fn release_parked_reads(&mut self, context: &mut Context) {
        let tags: Vec<_> = (self.fence.iter_states())
            .filter(|(live, state)| {
                !state.parked_reads.is_empty()
                    && self.check_readable(live.session.base_version) != Ok(false)
            })
            .map(|(live, _)| live.get_tag())
            .collect();
        for tag in tags {
            let state = self.fence.get_state(&tag);
            let reads = state.map(|(_, state)| std::mem::take(&mut state.parked_reads));
            for read in reads.into_iter().flatten() {
                self.dispatch_read(context, tag, read);
            }
        }
    }

    pub(crate) fn finish_read(
        &mut self,
        context: &mut Context,
        tag: Tag,
        read: Read,
        values: Result<ValueList, StoreError>,
    ) {
        self.running_jobs.read_count -= 1;
        self.running_jobs.read_bytes -= read.count_bytes();
        if self.fence.get_state(&tag).is_none() {
            return;
        }
        match values {
            // The version was discarded under the job, and may be staged again.
            Err(StoreError::UnknownVersion(_)) => self.dispatch_read(context, tag, read),
            _ => self.send_read_reply(context, tag, &read, values.map_err(convert_store_error)),
        }
    }

    fn send_read_reply(
        &mut self,
        context: &mut Context,
        tag: Tag,
        read: &Read,
        values: Result<ValueList, ReadRefusal>,
    ) {
        match values {
            Ok(_) => self.counters.answered_reads += 1,
            Err(_) => self.counters.refused_reads += 1,
        }
        let reply = Envelope::new(
            tag,
            Body::ReadReply {
                id: read.id,
                values,
            },
        );
        context.outbox.send_message(read.shard, reply);
    }
}
