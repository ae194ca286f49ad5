//! The tree of uncommitted blocks.

use kiroa_protocol::{
    Timestamp,
    api::{ApiError, RunPlacement, RunSource, SubmittedBlock},
};
use kiroa_types::{
    SessionId, StateVersion,
    limits::{MAX_LIVE_BYTES, MAX_LIVE_SESSIONS, MAX_PROPOSALS},
};

/// One block on one base version.
pub(crate) struct Session {
    id: SessionId,
    version: StateVersion,
    block: SubmittedBlock,
    /// A resubmission that describes other runs than the unconfirmed `block`. Either may be wrong,
    /// so it applies only once `block` has failed. A manifest and references to preloaded batches
    /// are also alternatives to each other, because either may have lost its content.
    alternative: Option<SubmittedBlock>,
    /// The sender's claim or an estimate, until the content is confirmed.
    byte_count: usize,
    is_final: bool,
    /// Whether a majority of every partition has hashed it.
    is_executed: bool,
    /// When the block arrived, until all its runs have a summary, which shows their size.
    unconfirmed_since: Option<Timestamp>,
    /// When the block arrived, while every submission was a manifest and until shards have shown that
    /// they hold all its runs. A batch's summary does not show that, because it can outlive the batch.
    claimed_since: Option<Timestamp>,
    /// The number of transactions, once it is more than a sender's claim. The block hash does not
    /// cover the count that a manifest or a reference states for a whole batch.
    confirmed_transaction_count: Option<u32>,
    /// Why no attempt can start until the client sends the block again: a preloaded batch is out of
    /// reach, or the runs are too large for a block or for the limit on proposals.
    content_error: Option<ApiError>,
}

impl Session {
    pub(crate) fn id(&self) -> SessionId {
        self.id
    }

    pub(crate) fn version(&self) -> StateVersion {
        self.version
    }

    pub(crate) fn block(&self) -> &SubmittedBlock {
        &self.block
    }

    pub(crate) fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub(crate) fn is_final(&self) -> bool {
        self.is_final
    }

    pub(super) fn is_executed(&self) -> bool {
        self.is_executed
    }

    pub(super) fn unconfirmed_since(&self) -> Option<Timestamp> {
        self.unconfirmed_since
    }

    /// Returns since when the block is only a manifest's claim, which may name no real block. One
    /// that was preloaded stays final in whichever form it is resubmitted.
    pub(crate) fn find_claim_time(&self) -> Option<Timestamp> {
        self.claimed_since
    }

    /// Records that shards hold every run, so that no other block can take this one's height.
    pub(super) fn confirm_claim(&mut self) {
        self.claimed_since = None;
    }

    pub(crate) fn content_error(&self) -> Option<&ApiError> {
        self.content_error.as_ref()
    }

    /// Returns whether the block is too large to commit in any form.
    pub(crate) fn is_invalid(&self) -> bool {
        matches!(self.content_error, Some(ApiError::InvalidRequest(_)))
    }

    /// Returns whether the block is a proposal for which its limit in bytes has no room.
    pub(super) fn is_excess(&self) -> bool {
        matches!(self.content_error, Some(ApiError::Busy { .. }))
    }

    /// Records that every run has a summary, with these totals.
    pub(super) fn confirm_content(&mut self, transaction_count: u32, byte_count: usize) {
        self.unconfirmed_since = None;
        self.confirmed_transaction_count = Some(transaction_count);
        self.byte_count = byte_count;
        let is_consistent = |it: &SubmittedBlock| it.count_transactions() == transaction_count;
        self.alternative = self.alternative.take().filter(is_consistent);
        // The latest sender is the likeliest to supply a retry. A preloaded batch cannot move.
        if let Some(block) = (self.alternative).take_if(|it| {
            it.source == RunSource::Sender || self.block.source == RunSource::Preloaded
        }) {
            self.block = block;
        }
    }

    pub(super) fn report_content_error(&mut self, error: ApiError) {
        match self.alternative.take() {
            Some(block) => drop(self.set_block(block)),
            None => self.content_error = Some(error),
        }
    }

    /// Turns to the alternative, because an attempt has ended without one of the present runs. If
    /// the two disagree on the number of transactions, one is wrong, so they take turns. A manifest
    /// stays the alternative to preloaded batches, so that its sender gets no error about them.
    pub(super) fn apply_alternative(&mut self) {
        if let Some(block) = self.alternative.take() {
            let previous = self.set_block(block);
            self.alternative = Some(previous).filter(|it| {
                it.count_transactions() != self.block.count_transactions()
                    || (it.source == RunSource::Sender && self.block.source == RunSource::Preloaded)
            });
        }
    }

    /// Returns the previous block.
    fn set_block(&mut self, block: SubmittedBlock) -> SubmittedBlock {
        if self.unconfirmed_since.is_some() {
            self.byte_count = block.count_bytes();
        }
        std::mem::replace(&mut self.block, block)
    }

    /// Returns whether `block` describes other runs than the present ones.
    pub(super) fn has_other_runs(&self, block: &SubmittedBlock) -> bool {
        let describe_run = |run: &RunPlacement| (run.digest, run.transaction_count);
        !(block.runs.iter().map(describe_run)).eq(self.block.runs.iter().map(describe_run))
    }

    /// Takes the runs of a resubmission, unless the present ones are easier to supply.
    fn replace_block(&mut self, block: SubmittedBlock) -> Result<(), ApiError> {
        let stated_count = block.count_transactions();
        if let Some(count) = (self.confirmed_transaction_count).filter(|&it| it != stated_count) {
            return Err(ApiError::InvalidRequest(format!(
                "block {} has {count} transactions, but its runs or batches state {stated_count}",
                block.hash
            )));
        }
        (self.claimed_since).take_if(|_| block.source != RunSource::Sender);
        let has_failed = self.content_error.take().is_some();
        let has_other_runs = self.has_other_runs(&block);
        match (&self.block.source, &block.source) {
            (RunSource::Coordinator(_), _) => {}
            (RunSource::Sender, RunSource::Preloaded) => self.alternative = Some(block),
            // The coordinator has cut these runs itself.
            (_, RunSource::Coordinator(_)) => {
                self.alternative = None;
                self.set_block(block);
            }
            _ if has_other_runs && self.unconfirmed_since.is_some() && !has_failed => {
                self.alternative = Some(block)
            }
            _ => drop(self.set_block(block)),
        }
        Ok(())
    }
}

/// Parents precede children. The final sessions come first and form one chain from the watermark, and every
/// proposal descends from the end of that chain.
#[derive(Default)]
pub(crate) struct Sessions {
    all: Vec<Session>,
    /// The bytes of blocks in flight that the replicas' memory permits, once that is known.
    window_bytes: Option<usize>,
}

impl Sessions {
    pub(super) fn set_window_bytes(&mut self, byte_count: u64) {
        self.window_bytes = usize::try_from(byte_count).ok();
    }

    /// Returns the limit on the bytes of several proposals. The replicas keep each one until its
    /// height commits, whether it is executed or not.
    pub(super) fn get_max_proposal_bytes(&self) -> usize {
        MAX_LIVE_BYTES.min(self.window_bytes.unwrap_or(usize::MAX))
    }

    pub(crate) fn iter(&self) -> std::slice::Iter<'_, Session> {
        self.all.iter()
    }

    pub(crate) fn iter_final(&self) -> impl DoubleEndedIterator<Item = &Session> {
        self.all.iter().filter(|session| session.is_final)
    }

    pub(crate) fn find_session(&self, version: StateVersion) -> Option<&Session> {
        self.all.iter().find(|session| session.version == version)
    }

    pub(super) fn is_executed(&self, id: &SessionId) -> bool {
        (self.all.iter()).any(|session| session.id == *id && session.is_executed)
    }

    /// Returns whether the parent of `session` has executed.
    pub(super) fn is_runnable(&self, session: &Session) -> bool {
        (self.find_session(session.id.base_version)).is_none_or(Session::is_executed)
    }

    /// Asks `is_executed` about each session whose parent is executed or `committed`. Returns the
    /// sessions for which the answer has changed.
    pub(super) fn update_execution(
        &mut self,
        committed: StateVersion,
        is_executed: impl Fn(&SessionId) -> bool,
    ) -> Vec<SessionId> {
        let (mut staged, mut changed) = (vec![committed], Vec::new());
        for session in &mut self.all {
            let was_executed = session.is_executed;
            session.is_executed =
                staged.contains(&session.id.base_version) && is_executed(&session.id);
            staged.extend(session.is_executed.then_some(session.version));
            changed.extend((session.is_executed != was_executed).then_some(session.id));
        }
        changed
    }

    pub(super) fn find_session_mut(&mut self, id: &SessionId) -> Option<&mut Session> {
        self.all.iter_mut().find(|session| session.id == *id)
    }

    pub(super) fn iter_mut(&mut self) -> std::slice::IterMut<'_, Session> {
        self.all.iter_mut()
    }

    /// Refuses the proposal `id` and its descendants if its confirmed size takes the confirmed
    /// proposals above their limit in bytes, which admitted it by an estimate.
    pub(super) fn refuse_excess_proposal(&mut self, id: &SessionId) {
        let confirmed =
            (self.all.iter()).filter(|it| !it.is_final && it.unconfirmed_since.is_none());
        let limit = self.get_max_proposal_bytes();
        if confirmed.clone().count() <= 1
            || confirmed.map(Session::byte_count).sum::<usize>() <= limit
        {
            return;
        }
        let mut refused = Vec::new();
        for session in self.all.iter_mut().filter(|it| !it.is_final) {
            if session.id == *id || refused.contains(&session.id.base_version) {
                refused.push(session.version);
                let unit = "block bytes".to_owned();
                session.content_error = Some(ApiError::Busy { unit, limit });
            }
        }
    }

    pub(crate) fn find_final(&self, height: u64) -> Option<&Session> {
        let index = height.checked_sub(self.all.first()?.id.height)?;
        (self.all.get(usize::try_from(index).ok()?)).filter(|session| session.is_final)
    }

    /// Iterates from the session of `version` down through its uncommitted ancestors.
    pub(super) fn iter_ancestry(
        &self,
        mut version: StateVersion,
    ) -> impl Iterator<Item = &Session> {
        self.all.iter().rev().filter(move |session| {
            let is_ancestor = session.version == version;
            if is_ancestor {
                version = session.id.base_version;
            }
            is_ancestor
        })
    }

    /// Adds `block` on `base_version` as a proposal unless it is present, and returns its session.
    /// `is_final` selects the limit that applies.
    pub(super) fn insert_block(
        &mut self,
        now: Timestamp,
        base_version: StateVersion,
        block: SubmittedBlock,
        is_final: bool,
    ) -> Result<SessionId, ApiError> {
        let id = SessionId {
            height: block.context.height,
            base_version,
            block_hash: block.hash,
        };
        assert_eq!(id.height - 1, base_version.height);
        if let Some(session) = self.find_session_mut(&id) {
            return session.replace_block(block).map(|()| id);
        }
        let peers = || (self.all.iter()).filter(|session| session.is_final == is_final);
        let byte_count = block.count_bytes();
        let exceeded_limit = if self.all.len() >= MAX_LIVE_SESSIONS {
            Some(("blocks", MAX_LIVE_SESSIONS))
        } else if !is_final && peers().count() >= MAX_PROPOSALS {
            Some(("proposals", MAX_PROPOSALS))
        } else {
            let limit = match is_final || peers().next().is_none() {
                true => MAX_LIVE_BYTES,
                false => self.get_max_proposal_bytes(),
            };
            (peers().map(Session::byte_count).sum::<usize>() + byte_count > limit)
                .then_some(("block bytes", limit))
        };
        if let Some((unit, limit)) = exceeded_limit {
            let unit = unit.to_owned();
            return Err(ApiError::Busy { unit, limit });
        }
        self.all.push(Session {
            id,
            version: id.derive_version(),
            claimed_since: (block.source == RunSource::Sender).then_some(now),
            block,
            alternative: None,
            byte_count,
            is_final: false,
            is_executed: false,
            unconfirmed_since: Some(now),
            confirmed_transaction_count: None,
            content_error: None,
        });
        Ok(id)
    }

    /// Marks `version` and its ancestors final, and drops the proposals that conflict with them.
    /// Returns the sessions that became final.
    pub(super) fn finalize_version(
        &mut self,
        version: StateVersion,
    ) -> Result<Vec<SessionId>, ApiError> {
        let proposals = self.iter_ancestry(version).filter(|it| !it.is_final);
        let ids: Vec<_> = proposals.map(Session::id).collect();
        let byte_count: usize = self.iter_ancestry(version).map(Session::byte_count).sum();
        // Only the commit of a pending final block makes room.
        if !ids.is_empty() && self.iter_final().next().is_some() && byte_count > MAX_LIVE_BYTES {
            let (unit, limit) = ("block bytes".to_owned(), MAX_LIVE_BYTES);
            return Err(ApiError::Busy { unit, limit });
        }
        for session in &mut self.all {
            session.is_final |= ids.contains(&session.id);
        }
        let mut parents = Vec::from_iter(self.iter_final().next_back().map(Session::version));
        self.all.retain(|session| {
            let is_descendant = parents.contains(&session.id.base_version);
            parents.extend(is_descendant.then_some(session.version));
            session.is_final || is_descendant
        });
        Ok(ids)
    }

    /// Removes the sessions that `is_removed` accepts, and returns their number.
    pub(super) fn remove_sessions(&mut self, is_removed: impl Fn(&Session) -> bool) -> usize {
        (self.all.extract_if(.., |session| is_removed(session))).count()
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{BlockContext, Hash};

    use super::*;

    fn insert_proposal(
        sessions: &mut Sessions,
        base_version: StateVersion,
        (name, byte_count): (u8, u32),
    ) -> Result<StateVersion, ApiError> {
        let block = SubmittedBlock {
            context: BlockContext {
                height: base_version.height + 1,
                fee_recipient: [0; 32],
            },
            hash: Hash::digest(&[name]),
            runs: vec![RunPlacement {
                digest: Hash::ZERO,
                is_whole_batch: false,
                transaction_count: 1,
                byte_count,
                shard: None,
            }],
            source: RunSource::Sender,
            parent_lineage: None,
        };
        let id = sessions.insert_block(Timestamp::ZERO, base_version, block, false)?;
        Ok(id.derive_version())
    }

    #[test]
    fn finalizing_keeps_ancestors_and_descendants_and_drops_rivals() {
        let mut sessions = Sessions::default();
        let mut insert = |base, name| insert_proposal(&mut sessions, base, (name, 1)).unwrap();
        let [parent, rival] = [1, 2].map(|name| insert(StateVersion::default(), name));
        let [child, _] = [parent, rival].map(|base| insert(base, 3));
        let grandchild = insert(child, 4);
        sessions.finalize_version(child).unwrap();
        let remaining = sessions.iter().map(|it| (it.version(), it.is_final()));
        assert!(remaining.eq([(parent, true), (child, true), (grandchild, false)]));
    }

    #[test]
    fn finalized_proposals_count_against_the_byte_limit_of_final_blocks() {
        let (mut sessions, mut tip) = (Sessions::default(), StateVersion::default());
        for name in 0..9 {
            tip = insert_proposal(&mut sessions, tip, (name, 64 << 20)).unwrap();
            assert_eq!(sessions.finalize_version(tip).is_ok(), name < 8);
        }
        assert_eq!(sessions.iter_final().count(), 8);
        sessions.remove_sessions(|session| session.id().height == 1);
        assert!(sessions.finalize_version(tip).is_ok());
    }

    #[test]
    fn confirmed_sizes_replace_the_stated_ones_in_the_byte_limit() {
        let mut sessions = Sessions::default();
        for name in 0..9 {
            let result = insert_proposal(&mut sessions, StateVersion::default(), (name, 177));
            assert_eq!(result.is_ok(), name < 8);
            (sessions.all.last_mut().unwrap()).confirm_content(1, 64 << 20);
            // A resubmission does not restore the estimate.
            insert_proposal(&mut sessions, StateVersion::default(), (0, 177)).unwrap();
        }
    }

    #[test]
    fn proposals_beyond_the_window_of_the_replicas_are_refused_but_one_always_fits() {
        for (window_bytes, expected_count) in [(0, 1), (3500, 3)] {
            let (mut sessions, mut tip) = (Sessions::default(), StateVersion::default());
            sessions.set_window_bytes(window_bytes);
            let error = (0..8).find_map(|name| {
                let result = insert_proposal(&mut sessions, tip, (name, 1000));
                result.map(|version| tip = version).err()
            });
            assert!(matches!(error, Some(ApiError::Busy { .. })), "{error:?}");
            assert_eq!(tip.height, expected_count);
            sessions.finalize_version(tip).unwrap();
            assert!(insert_proposal(&mut sessions, tip, (9, 1000)).is_ok());
        }
    }

    #[test]
    fn pending_blocks_are_bounded_in_bytes() {
        let mut sessions = Sessions::default();
        let accepted_count = (0..16)
            .map(|name| insert_proposal(&mut sessions, StateVersion::default(), (name, 64 << 20)))
            .take_while(Result::is_ok)
            .count();
        assert_eq!(accepted_count, 8);
    }
}
