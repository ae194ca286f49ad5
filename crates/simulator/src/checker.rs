//! The checks of the promises. They use only frames, responses, stages and disk contents.

mod messages;
mod moves;
mod quorums;
mod responses;
mod results;

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use kiroa_protocol::{ReadId, Tag};
use kiroa_storage::{Identity, MemoryDisk};
use kiroa_types::{AttemptId, Hash, Header, KeyList, NodeId, SessionId, StateVersion, Topology};
use memchr::memmem::Finder;
pub(crate) use responses::{ApiResult, ReceivedRequest};

use self::{quorums::LogHistory, responses::QueryRefusals, results::ConfirmedResults};
use crate::{
    Coverage,
    oracle::Oracle,
    report::{CheckResult, require},
};

/// What the checker knows about one state node.
#[derive(Default)]
pub(crate) struct ReplicaRecord {
    pub(crate) disk: MemoryDisk,
    /// The durable contents of the node's earlier disks, whose acknowledgements were true.
    pub(crate) lost_disks: Vec<MemoryDisk>,
    /// Whether the node lost its disk and has not been voting since.
    pub(crate) is_recovering: bool,
    /// Whether the disk may hold a flipped bit that the node has not read yet.
    pub(crate) is_corrupt: bool,
    /// Whether the disk came from another node, and this node has not been voting since.
    pub(crate) is_foreign: bool,
    /// Whether the running process has reported that it votes.
    pub(crate) is_voting: bool,
    /// The sequence of the first status in which it did. The link may resend earlier ones.
    first_voting_sequence: u64,
    /// The number of disk copies after the last clean stop, until the node votes again.
    pub(crate) stop_copy_count: Option<usize>,
    /// Whether the disk is that of that stop, or a copy of it.
    pub(crate) has_stopped_disk: bool,
    /// Whether the running process started with `--trust-disk`.
    pub(crate) is_trusted: bool,
    /// The committed height when the running process started.
    pub(crate) start_height: u64,
    /// The highest promise that the node has reported from its current disk.
    pub(crate) promised_epoch: u64,
    /// The value of `promised_epoch` when the running process started.
    pub(crate) start_promised_epoch: u64,
    /// The highest `log_epoch` that the node has ever reported.
    log_epoch: u64,
}

impl ReplicaRecord {
    /// Returns whether the disk holds only what this node wrote.
    pub(crate) fn is_intact(&self) -> bool {
        !self.is_corrupt && !self.is_foreign
    }
}

/// A committed block and the epoch of the coordinator that first reported it.
#[derive(Clone, Copy)]
struct Commit {
    header: Header,
    epoch: u64,
}

pub(crate) struct Checker {
    topology: Topology,
    pub(crate) oracle: Oracle,
    /// Indexed by height.
    commits: Vec<Commit>,
    /// Present if builds have different rules.
    confirmed_results: Option<ConfirmedResults>,
    /// The build of the attempts at each epoch and height.
    attempt_builds: BTreeMap<(u64, u64), kiroa_types::BuildId>,
    logs: LogHistory,
    pub(crate) query_refusals: QueryRefusals,
    /// The hashes of the blocks that the client has declared final.
    final_blocks: BTreeSet<Hash>,
    /// The streams whose responses the client no longer reads.
    closed_streams: BTreeSet<u64>,
    /// The proposals that the client has not declared final, by block hash.
    speculative_versions: BTreeMap<Hash, StateVersion>,
    /// The keys of every read request, by shard and replica.
    read_keys: HashMap<ReadIdentity, Vec<KeyList>>,
    pub(crate) replicas: BTreeMap<NodeId, ReplicaRecord>,
    /// For each coordinator, the epoch that its running process last led; 0 if none. The old
    /// process of a moved one has the index of its slot.
    pub(crate) led_epochs: Vec<u64>,
    highest_led_epoch: u64,
    /// The coordinator incarnation that led each epoch.
    epoch_leaders: HashMap<u64, u64>,
    /// The highest committed height in any response, and the highest epoch that gave one.
    acknowledged: (u64, u64),
    /// Whether a partition has lost more disks than its replica count tolerates.
    pub(crate) is_beyond_tolerance: bool,
    /// Whether a shard has restarted or an unexpected message was injected.
    pub(crate) may_fail_slices: bool,
    pub(crate) coverage: Coverage,
}

/// The shard, replica, session, attempt, slice, retry and version of a read.
type ReadIdentity = (NodeId, NodeId, SessionId, AttemptId, u16, u8, StateVersion);

fn identify_read(
    shard: NodeId,
    replica: NodeId,
    tag: &Tag,
    id: ReadId,
    version: StateVersion,
) -> ReadIdentity {
    (
        shard,
        replica,
        tag.session,
        tag.attempt,
        id.slice,
        id.retry,
        version,
    )
}

/// Every log record and header contains its version's lineage, so searching for those 32 bytes
/// needs no knowledge of the formats. A sector header may interrupt one half of them.
fn contains_version(disk: &MemoryDisk, version: StateVersion, is_durable_only: bool) -> bool {
    version
        .lineage
        .0
        .chunks(16)
        .map(Finder::new)
        .any(|finder| disk.search_files(is_durable_only, |bytes| finder.find(bytes).is_some()))
}

impl Checker {
    pub(crate) fn new(topology: Topology, oracle: Oracle, are_rules_mixed: bool) -> Self {
        Self {
            topology,
            commits: (oracle.list_base_history().into_iter())
                .map(|header| Commit { header, epoch: 0 })
                .collect(),
            confirmed_results: are_rules_mixed
                .then(|| ConfirmedResults::new(oracle.base().version.height)),
            attempt_builds: BTreeMap::new(),
            logs: LogHistory::default(),
            query_refusals: QueryRefusals::default(),
            oracle,
            final_blocks: BTreeSet::new(),
            closed_streams: BTreeSet::new(),
            speculative_versions: BTreeMap::new(),
            read_keys: HashMap::default(),
            replicas: topology
                .list_state_nodes()
                .map(|node| (node, ReplicaRecord::default()))
                .collect(),
            led_epochs: vec![0; topology.coordinator_count.into()],
            highest_led_epoch: 0,
            epoch_leaders: HashMap::default(),
            acknowledged: (0, 0),
            is_beyond_tolerance: false,
            may_fail_slices: false,
            coverage: Coverage::default(),
        }
    }

    /// Returns the highest version that any node has reported as committed.
    pub(crate) fn get_committed_version(&self) -> StateVersion {
        self.commits[self.commits.len() - 1].header.version
    }

    pub(crate) fn list_committed_headers(&self) -> Vec<Header> {
        self.commits.iter().map(|commit| commit.header).collect()
    }

    pub(crate) fn get_active_coordinator(&self) -> NodeId {
        kiroa_protocol::get_epoch_owner(self.highest_led_epoch)
    }

    /// Returns the identity of the data directory of the state node `node`.
    pub(crate) fn build_identity(&self, node: NodeId) -> Identity {
        let NodeId::State { partition, replica } = node else {
            panic!("{node} has no data directory");
        };
        Identity {
            cluster_id: Hash::ZERO,
            partition,
            replica,
            partition_count: self.topology.partitioning.partition_count(),
            base: self.oracle.base(),
        }
    }

    pub(crate) fn iter_partition(
        &self,
        partition: u16,
    ) -> impl Iterator<Item = (&NodeId, &ReplicaRecord)> {
        let [first, last] = [0, u16::MAX].map(|replica| NodeId::State { partition, replica });
        self.replicas.range(first..=last)
    }

    /// Records that the client built `version` as a proposal.
    pub(crate) fn declare_speculative(&mut self, version: StateVersion) -> CheckResult {
        let block_hash = self.oracle.get_header(version)?.block_hash;
        if !self.final_blocks.contains(&block_hash) {
            self.speculative_versions.insert(block_hash, version);
        }
        Ok(())
    }

    /// Records that the client is about to submit or finalize the block of `version`.
    pub(crate) fn declare_final(&mut self, version: StateVersion) -> CheckResult {
        let block_hash = self.oracle.get_header(version)?.block_hash;
        self.final_blocks.insert(block_hash);
        let proposal = self.speculative_versions.remove(&block_hash);
        proposal.map_or(Ok(()), |proposal| self.check_absent_from_disks(proposal))
    }

    /// Checks that no proposal that the client left undecided is on a disk.
    pub(crate) fn check_proposals_absent(&mut self) -> CheckResult {
        let versions: Vec<_> = self.speculative_versions.values().copied().collect();
        versions
            .into_iter()
            .try_for_each(|version| self.check_absent_from_disks(version))
    }

    fn check_absent_from_disks(&mut self, version: StateVersion) -> CheckResult {
        for (node, record) in &self.replicas {
            require!(
                !contains_version(&record.disk, version, false),
                "speculation",
                "{node} wrote speculative version {version} to its disk"
            );
        }
        self.coverage
            .count_event("check.proposal_absent_from_disks");
        Ok(())
    }

    /// Checks a commit at the moment that `coordinator` decides it, before any message announces it.
    pub(crate) fn check_coordinator_commit(
        &mut self,
        coordinator: usize,
        session: &SessionId,
    ) -> CheckResult {
        self.record_committed_version(session.derive_version(), self.led_epochs[coordinator])
    }

    /// P1: `header` equals the reference's for its version.
    fn check_header(&self, header: &Header) -> CheckResult {
        let expected = self.oracle.get_header(header.version)?;
        require!(
            *header == expected || !self.is_result_known(header.version),
            "P1",
            "found {header:?}, expected {expected:?}"
        );
        Ok(())
    }

    /// Checks a header that a node reports as committed.
    fn record_commit(&mut self, header: &Header, epoch: u64) -> CheckResult {
        self.record_committed_version(header.version, epoch)?;
        self.check_committed_result(header)
    }

    /// P3: `tip` and its ancestors are final, durable and on the only committed lineage.
    fn record_committed_version(&mut self, tip: StateVersion, epoch: u64) -> CheckResult {
        if let Some(existing) = self.commits.get(tip.height as usize) {
            require!(
                existing.header.version == tip,
                "P3",
                "version {tip} is reported as committed, but {:?} was",
                existing.header
            );
            return Ok(());
        }
        let committed = self.get_committed_version();
        require!(
            self.oracle.is_ancestor(committed, tip)?,
            "P3",
            "version {tip} committed, but does not descend from committed version {committed}"
        );
        for version in self.oracle.list_path(committed.height, tip)? {
            let header = self.oracle.get_header(version)?;
            require!(
                self.final_blocks.contains(&header.block_hash),
                "speculation",
                "speculative version {version} committed"
            );
            self.check_durability(version, epoch)?;
            self.commits.push(Commit { header, epoch });
            self.coverage.count_event("check.commit_durable");
        }
        Ok(())
    }

    /// A replica counts only if its log follows `epoch`. Otherwise a later election could prefer a
    /// rival log from an epoch in between.
    fn check_durability(&self, version: StateVersion, epoch: u64) -> CheckResult {
        for partition in 0..self.topology.partitioning.partition_count() {
            let holders = self.iter_partition(partition).filter(|(_, record)| {
                let mut disks = std::iter::once(&record.disk).chain(&record.lost_disks);
                record.log_epoch >= epoch && disks.any(|disk| contains_version(disk, version, true))
            });
            let holder_count = holders.take(self.topology.majority()).count();
            require!(
                holder_count == self.topology.majority(),
                "P3",
                "version {version} committed, but only {holder_count} of {} replicas of partition {partition} synced it and follow epoch {epoch}",
                self.topology.replica_count
            );
        }
        Ok(())
    }
}
