//! Fixtures for the components' tests.

use kiroa_protocol::{HeartbeatId, Outcome, ReplicaStatus, VersionReport, VotingStatus};
use kiroa_types::{
    BuildId, Hash, Header, MembershipRecord, Partitioning, SessionId, SubtreeRoot, Topology,
    VoterSet,
};

use crate::replicas::Replicas;

pub(crate) const EPOCH: u64 = 1 << 16;

pub(crate) fn create_topology() -> Topology {
    Topology {
        coordinator_count: 2,
        shard_count: 8,
        partitioning: Partitioning::new(2).unwrap(),
        replica_count: 3,
    }
}

pub(crate) fn create_genesis() -> Header {
    Header::from_genesis_root(Hash::ZERO)
}

pub(crate) fn create_session() -> SessionId {
    SessionId {
        height: 1,
        base_version: create_genesis().version,
        block_hash: Hash::digest(b"block"),
    }
}

/// Returns a durable report on [`create_session`].
pub(crate) fn create_report(builds: &[u64]) -> VersionReport {
    VersionReport {
        session: create_session(),
        is_durable: true,
        builds: builds.iter().copied().map(BuildId).collect(),
        outcome: Some(Outcome {
            root: SubtreeRoot::Empty,
            write_set_digest: Hash::ZERO,
            receipts_root: Hash::ZERO,
        }),
        receipts: None,
    }
}

pub(crate) fn create_record(epoch: u64) -> MembershipRecord {
    MembershipRecord::new(epoch, 0, VoterSet::new(0..3))
}

/// Returns the status of a replica that is `v`erified, `u`nverified, `e`mpty or `l`oading. Any
/// other `initial` is a silent one.
pub(crate) fn parse_status(initial: char) -> Option<ReplicaStatus> {
    let mut status = create_status(None);
    status.voting_status = match initial {
        'v' => VotingStatus::Voting,
        'u' => VotingStatus::Unverified,
        'e' => VotingStatus::Empty,
        'l' => VotingStatus::Loading,
        _ => return None,
    };
    if matches!(initial, 'e' | 'l') {
        (status.record, status.headers, status.promised_epoch) = (None, Vec::new(), 0);
    }
    Some(status)
}

/// Returns the status of a voter at the genesis.
pub(crate) fn create_status(report: Option<VersionReport>) -> ReplicaStatus {
    ReplicaStatus {
        damage: None,
        is_stalled: false,
        is_demotion_awaited: false,
        window_bytes: u64::MAX,
        read_rate: 0,
        heartbeat: HeartbeatId::default(),
        incarnation: 1,
        sequence: 1,
        voting_status: VotingStatus::Voting,
        promised_epoch: EPOCH,
        promise_incarnation: Some(0),
        record: Some(create_record(EPOCH)),
        min_tolerance: 0,
        announced_version: None,
        is_leader_silent: false,
        leader_latency: Default::default(),
        headers: vec![create_genesis()],
        rules: Default::default(),
        committed_root: SubtreeRoot::Empty,
        versions: Vec::from_iter(report),
        missing_slices: Vec::new(),
    }
}

pub(crate) fn create_replicas(reports: [Option<VersionReport>; 6]) -> Replicas {
    let mut replicas = Replicas::new(create_topology());
    for (node, report) in create_topology().list_state_nodes().zip(reports) {
        replicas.record_status(node, create_status(report), 0, 0);
    }
    replicas
}
