//! Builders that the components' tests share. They describe one chain of empty blocks.

use std::{ops::Range, sync::LazyLock};

use bytes::Bytes;
use kiroa_protocol::{LiveAttempt, LiveAttempts, Outcome};
use kiroa_storage::{BlockRecord, CommittedHeader};
use kiroa_trie::{Layout, StoreBuilder};
use kiroa_types::{
    AttemptId, BuildId, Hash, Header, MembershipRecord, Partitioning, SessionId, StateVersion,
    SubtreeRoot, VoterSet,
};

use crate::{chain::Chain, contributions::CompleteOutput, headers::Headers, output::BlockOutput};

pub(crate) const EPOCH: u64 = 1 << 16;

pub(crate) fn create_version(height: u64) -> StateVersion {
    static VERSIONS: LazyLock<Vec<StateVersion>> = LazyLock::new(|| {
        let derive_child = |version: &StateVersion| Some(version.derive_child(&Hash::ZERO));
        std::iter::successors(Some(StateVersion::default()), derive_child)
            .take(8192)
            .collect()
    });
    VERSIONS[height as usize]
}

pub(crate) fn create_header(height: u64) -> CommittedHeader {
    let header = Header {
        version: create_version(height),
        ..Header::from_genesis_root(Hash::ZERO)
    };
    CommittedHeader {
        header,
        subtree_root: SubtreeRoot::Empty,
    }
}

pub(crate) fn create_membership(sequence: u64) -> MembershipRecord {
    MembershipRecord {
        sequence,
        ..MembershipRecord::new(EPOCH, 0, VoterSet::new(0..3))
    }
}

fn create_session(base_version: StateVersion, variant: u8) -> SessionId {
    SessionId {
        height: base_version.height + 1,
        base_version,
        block_hash: Hash([variant; 32]),
    }
}

/// Returns a final attempt with two slices, whose sequence is `height`.
pub(crate) fn create_live_attempt(height: u64) -> LiveAttempt {
    LiveAttempt {
        session: create_session(create_version(height - 1), 0),
        attempt: AttemptId {
            epoch: EPOCH,
            sequence: height,
            plan_hash: Hash::ZERO,
        },
        build: BuildId(1),
        rules_version: 1,
        chain_id: None,
        read_version: create_version(height - 1),
        slice_count: 2,
        transaction_count: 1,
        is_final: true,
    }
}

/// Returns the revision in which `heights` are live and all lower ones are committed.
pub(crate) fn create_live_attempts(heights: Range<u64>) -> LiveAttempts {
    LiveAttempts {
        epoch: EPOCH,
        revision: heights.end,
        committed_height: heights.start - 1,
        unlisted: Vec::new(),
        committed_lineage: Default::default(),
        next_sequence: heights.end,
        attempts: heights.map(create_live_attempt).collect(),
    }
}

pub(crate) fn create_complete_output(height: u64) -> CompleteOutput {
    let live = create_live_attempt(height);
    CompleteOutput {
        tag: live.get_tag(),
        build: live.build,
        early_updates: None,
        updates: Vec::new(),
        receipts: Bytes::new(),
        byte_count: 0,
    }
}

pub(crate) fn create_pool() -> crate::MemoryPool {
    crate::MemoryPool::new(1 << 30)
}

/// Returns the empty partition 0 of 2, at height 0.
pub(crate) fn create_chain() -> Chain {
    let layout = Layout::new(Partitioning::new(2).unwrap(), 0, 1).unwrap();
    let store = StoreBuilder::new(layout).finish(create_version(0)).unwrap();
    Chain::new(
        store.into(),
        Headers::new(vec![create_header(0)], 64),
        &[],
        create_pool(),
    )
}

/// Stages the block `variant` on `base`. Variant 0 continues the chain of [`create_version`].
pub(crate) fn stage_child(
    chain: &mut Chain,
    base: StateVersion,
    variant: u8,
    byte_count: u64,
) -> StateVersion {
    let session = create_session(base, variant);
    let write_set = chain.store().resolve_grouped(base, &[]).unwrap();
    chain
        .store()
        .stage(base, session.derive_version(), write_set.clone())
        .unwrap();
    chain.insert_version(
        BlockOutput::new(session, write_set, Bytes::new(), BuildId(1)),
        byte_count,
    );
    session.derive_version()
}

pub(crate) fn hash_version(chain: &mut Chain, version: StateVersion) {
    let outcome = Outcome {
        root: SubtreeRoot::Empty,
        write_set_digest: Hash::ZERO,
        receipts_root: Hash::ZERO,
    };
    chain.set_outcome(
        version,
        chain.find_staged(version).unwrap().staging_id(),
        outcome,
    );
}

pub(crate) fn create_record(height: u64) -> BlockRecord {
    BlockRecord {
        version: create_version(height),
        base_version: create_version(height - 1),
        block_hash: Hash::ZERO,
        epoch: EPOCH,
        write_set: Bytes::new(),
        write_set_digest: Hash::ZERO,
        receipts: Bytes::new(),
        builds: vec![BuildId(1)],
    }
}
