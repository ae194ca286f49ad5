//! The election's Select rule, for replicas that need not be a quorum.

use std::collections::BTreeMap;

use kiroa_state_service::{DurableBlock, ReplicaEvidence};
use kiroa_trie::fold_roots;
use kiroa_types::{BuildId, Header, StateVersion, SubtreeRoot};

use crate::{KnownVersion, Objection, PlanError, Survey, survey::get_committed_header};

/// The longest chain that every partition can supply.
pub(crate) struct Selection<'a> {
    survey: &'a Survey,
    /// The last header of the chain that some replica has committed.
    pub(crate) committed: Header,
    /// The later headers, which are computed from the partitions' roots, each with its common build.
    /// An acknowledged block is durable before any replica logs its header.
    pub(crate) computed_headers: Vec<(Header, BuildId)>,
    is_next_block_disputed: bool,
    /// By partition.
    pub(crate) best_logs: Vec<BestLog<'a>>,
}

/// The log from which a partition supplies the chain.
pub(crate) struct BestLog<'a> {
    pub(crate) replica: u16,
    pub(crate) evidence: &'a ReplicaEvidence,
    /// The last header of the committed chain whose block it has.
    pub(crate) shared_header: Header,
}

/// What the logs of one partition have for a version.
enum LoggedOutcome<'a> {
    Missing,
    Disputed,
    Agreed(&'a DurableBlock, Vec<BuildId>),
}

/// The first record of an unpublished history keeps the epoch of the adopted log as its sequence.
pub(crate) fn get_log_epoch(evidence: &ReplicaEvidence) -> Option<u64> {
    let record = evidence.record.as_ref()?;
    match evidence.history_id == evidence.configured_history_id {
        true => Some(record.epoch),
        false => Some(record.sequence),
    }
}

fn find_block(evidence: &ReplicaEvidence, version: StateVersion) -> Option<&DurableBlock> {
    evidence.blocks.iter().find(|it| it.version == version)
}

fn has_same_outcome(block: &DurableBlock, other: &DurableBlock) -> bool {
    (block.subtree_root, block.receipts_root) == (other.subtree_root, other.receipts_root)
}

/// Returns the replica's root at `version`, if that is its watermark or a durable block.
pub(crate) fn find_root(evidence: &ReplicaEvidence, version: StateVersion) -> Option<SubtreeRoot> {
    match evidence.headers.last()? {
        committed if committed.header.version == version => Some(committed.subtree_root),
        _ => Some(find_block(evidence, version)?.subtree_root),
    }
}

/// Returns the height of the last durable block, or `None` without state.
pub fn get_durable_height(evidence: &ReplicaEvidence) -> Option<u64> {
    Some(evidence.headers.last()?.get_height() + evidence.blocks.len() as u64)
}

impl<'a> BestLog<'a> {
    /// Without a quorum, the log of the highest epoch may lack committed blocks, so those rank first.
    fn select(survey: &Survey, replicas: &'a BTreeMap<u16, ReplicaEvidence>) -> Option<Self> {
        let logs = replicas.iter().filter_map(|(&replica, evidence)| {
            let last_shared = evidence.blocks.iter().rev().find_map(|block| {
                let header = survey.find_committed_header(block.version.height)?;
                (header.version == block.version).then_some(header)
            });
            Some(Self {
                replica,
                evidence,
                shared_header: last_shared.or(get_committed_header(evidence))?,
            })
        });
        logs.max_by_key(|log| {
            (
                log.shared_header.version.height,
                get_log_epoch(log.evidence),
                get_durable_height(log.evidence),
            )
        })
    }

    fn find_outcome(
        &self,
        replicas: &BTreeMap<u16, ReplicaEvidence>,
        version: StateVersion,
    ) -> LoggedOutcome<'a> {
        let Some(expected) = find_block(self.evidence, version) else {
            return LoggedOutcome::Missing;
        };
        let mut builds = Vec::new();
        for evidence in replicas.values() {
            let Some(block) = find_block(evidence, version) else {
                continue;
            };
            if has_same_outcome(block, expected) {
                builds.extend(&block.builds);
            } else if get_log_epoch(evidence) >= get_log_epoch(self.evidence) {
                return LoggedOutcome::Disputed;
            }
        }
        LoggedOutcome::Agreed(expected, builds)
    }
}

impl<'a> Selection<'a> {
    pub(crate) fn new(survey: &'a Survey) -> Result<Self, PlanError> {
        let select_log = |(partition, replicas)| {
            BestLog::select(survey, replicas).ok_or(PlanError::NoState(partition))
        };
        let best_logs = (0..).zip(survey.partitions()).map(select_log);
        let best_logs: Vec<_> = best_logs.collect::<Result<_, _>>()?;
        let (other_node, watermark) = survey
            .find_highest_watermark()
            .expect("each best log has a watermark");
        for (node, header) in survey.iter_watermarks() {
            let height = header.version.height;
            let expected = survey.find_committed_header(height);
            if expected.is_some_and(|expected| expected != header) {
                return Err(PlanError::ConflictingHeaders {
                    node,
                    other_node,
                    height,
                });
            }
        }
        let shared_headers = best_logs.iter().map(|log| log.shared_header);
        let mut selection = Self {
            survey,
            committed: shared_headers
                .min_by_key(|header| header.version.height)
                .expect("a cluster has a partition"),
            computed_headers: Vec::new(),
            is_next_block_disputed: false,
            best_logs,
        };
        // A later block that every partition has is a rival of an undone one.
        if selection.committed == watermark && survey.rollback_headers.is_empty() {
            while let Some(computed) = selection.compute_next_header() {
                selection.computed_headers.push(computed);
            }
        }
        Ok(selection)
    }

    /// Returns the header of the next block if it may have committed, and records a dispute.
    fn compute_next_header(&mut self) -> Option<(Header, BuildId)> {
        let height = self.get_header().version.height + 1;
        let mut blocks = self.best_logs[0].evidence.blocks.iter();
        let first = blocks.find(|block| block.version.height == height)?;
        let (mut roots, mut build_lists) = (Vec::new(), Vec::new());
        for (log, replicas) in self.best_logs.iter().zip(self.survey.partitions()) {
            match log.find_outcome(replicas, first.version) {
                LoggedOutcome::Missing => return None,
                LoggedOutcome::Disputed => {}
                LoggedOutcome::Agreed(block, builds) => {
                    roots.push(block.subtree_root);
                    build_lists.push(builds);
                }
            }
        }
        if roots.len() < self.best_logs.len() {
            self.is_next_block_disputed = true;
            return None;
        }
        // The outcomes of several builds can form a state that no build computes (P1).
        let is_common = |build: &&BuildId| build_lists.iter().all(|list| list.contains(build));
        let build = *build_lists[0].iter().find(is_common)?;
        let header = Header {
            version: first.version,
            block_hash: first.block_hash,
            state_root: fold_roots(&roots).ok()?,
            receipts_root: first.receipts_root,
        };
        Some((header, build))
    }

    /// Returns the last header of the chain.
    pub(crate) fn get_header(&self) -> Header {
        let last = self.computed_headers.last();
        last.map_or(self.committed, |&(header, _)| header)
    }

    /// Returns the header of the chain at `height`.
    pub(crate) fn find_header(&self, height: u64) -> Option<Header> {
        match height.checked_sub(self.committed.version.height + 1) {
            Some(index) => Some(self.computed_headers.get(index as usize)?.0),
            None if height == self.committed.version.height => Some(self.committed),
            None => self.survey.find_committed_header(height),
        }
    }

    /// Returns the root of `partition` at `header`, which is on the chain.
    pub(crate) fn find_subtree_root(
        &self,
        partition: usize,
        header: Header,
    ) -> Option<SubtreeRoot> {
        // A logged outcome may be that of a build which did not commit, and a committed one is not.
        let replicas = self.survey.partitions()[partition].values();
        let mut committed_headers = replicas.flat_map(|evidence| &evidence.headers);
        match committed_headers.find(|committed| committed.header == header) {
            Some(committed) => Some(committed.subtree_root),
            None => find_root(self.best_logs[partition].evidence, header.version),
        }
    }

    /// Returns the height up to which `evidence` of `partition` has the chain and its outcomes, or
    /// `None` without state.
    pub(crate) fn find_shared_height(
        &self,
        partition: usize,
        evidence: &ReplicaEvidence,
    ) -> Option<u64> {
        let is_shared = |block: &&DurableBlock| {
            self.find_header(block.version.height)
                .is_some_and(|header| {
                    header.version == block.version
                        && self.find_subtree_root(partition, header) == Some(block.subtree_root)
                        && (partition > 0 || header.receipts_root == block.receipts_root)
                })
        };
        let shared_count = evidence.blocks.iter().take_while(is_shared).count();
        Some(evidence.headers.last()?.get_height() + shared_count as u64)
    }

    /// A version whose header no replica could supply counts as contained.
    fn contains_version(&self, known: &KnownVersion) -> bool {
        let header = self.find_header(known.height);
        known.height <= self.get_header().version.height
            && header.is_none_or(|it| it.version.get_lineage_prefix() == known.lineage_prefix)
    }

    /// Returns the highest height of the chain that some node knows to be committed.
    pub(crate) fn find_committed_height(&self) -> u64 {
        let known_versions = self.survey.known_versions.iter();
        known_versions
            .filter(|known| self.contains_version(known))
            .map(|known| known.height)
            .fold(self.committed.version.height, u64::max)
    }

    /// Lists the evidence of committed blocks that the chain lacks.
    pub(crate) fn list_objections(&self) -> Vec<Objection> {
        let selected_height = self.get_header().version.height;
        let watermarks = self.survey.iter_watermarks();
        let lost_version = watermarks
            .map(|(node, header)| KnownVersion::new(node, header.version))
            .chain(self.survey.known_versions.iter().copied())
            .filter(|known| !self.contains_version(known))
            .max();
        let loss = lost_version.map(|known| Objection::LostVersion {
            node: known.node,
            height: known.height,
            selected_height,
        });
        let dispute = Objection::DisputedBlock(selected_height + 1);
        loss.into_iter()
            .chain(self.is_next_block_disputed.then_some(dispute))
            .collect()
    }
}
