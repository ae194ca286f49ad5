//! The tree of versions above the watermark, and the branch of it that is logged.
//!
//! Versions are ordered by height, so the children of one are among the few at the next height.
//! Only the removal of versions visits them all.
//!
//! A version names its blocks, but two builds may give it different outcomes. A logged version from
//! an earlier epoch is therefore *unconfirmed* until its outcome is known to be this epoch's. Until
//! then it is neither committed, read, served nor built on (P1).

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use kiroa_protocol::{AdoptedBuild, Outcome, VersionReport};
use kiroa_storage::{BlockRecord, CommittedHeader, UncommittedBlock};
use kiroa_trie::Store;
use kiroa_types::{BuildId, Hash, Header, StateVersion, SubtreeRoot, limits::MAX_LIVE_SESSIONS};

use crate::{
    error::{ReplicaError, Result},
    headers::Headers,
    memory_pool::{Consumer, MemoryPool, Reservation},
    output::BlockOutput,
};

/// Versions are staged at most this far above the watermark.
pub(crate) const MAX_STAGED_DEPTH: usize = 2 * MAX_LIVE_SESSIONS;

/// Returns the range of all versions at `height`.
pub(crate) fn span_height(height: u64) -> RangeInclusive<StateVersion> {
    let create_bound = |byte| StateVersion {
        height,
        lineage: Hash([byte; 32]),
    };
    create_bound(0)..=create_bound(u8::MAX)
}

/// A version above the watermark. Its parent is staged or is the watermark.
pub(crate) struct StagedVersion {
    output: BlockOutput,
    /// Distinguishes this staging from an earlier, discarded one of the same version.
    staging_id: u64,
    /// The sum of the sizes of this version and its ancestors, since the state was loaded.
    lineage_bytes: u64,
    _reservation: Reservation,
    outcome: Option<Outcome>,
    /// Whether it is an ancestor of the current epoch's `start` or of a committed version.
    is_adopted: bool,
    /// False only for a suffix of the logged versions.
    is_confirmed: bool,
    /// Number of leading builds of `output` that are logged or being logged.
    logged_build_count: usize,
    /// Number of leading builds of `output` that are synced; 0 unless the version is durable.
    durable_build_count: usize,
}

impl StagedVersion {
    pub(crate) fn output(&self) -> &BlockOutput {
        &self.output
    }

    pub(crate) fn staging_id(&self) -> u64 {
        self.staging_id
    }

    pub(crate) fn outcome(&self) -> Option<Outcome> {
        self.outcome
    }

    pub(crate) fn get_base(&self) -> StateVersion {
        self.output.session().base_version
    }

    /// Returns the report without receipts. A durable version names only its durable builds, since
    /// a commit relies on them.
    pub(crate) fn create_report(&self) -> VersionReport {
        let builds = self.output.builds();
        let is_durable = self.durable_build_count > 0;
        let build_count = if is_durable {
            self.durable_build_count
        } else {
            builds.len()
        };
        VersionReport {
            session: self.output.session(),
            is_durable,
            outcome: self.outcome,
            builds: builds[..build_count].to_vec(),
            receipts: None,
        }
    }
}

pub(crate) struct Chain {
    store: Arc<Store>,
    headers: Headers,
    versions: BTreeMap<StateVersion, StagedVersion>,
    /// The consecutive versions above the watermark that are logged or being logged.
    logged: VecDeque<StateVersion>,
    /// The log is synced up to this height.
    durable_height: u64,
    /// Logged versions that may have a build which is not logged.
    versions_with_new_builds: Vec<StateVersion>,
    /// The `lineage_bytes` of the watermark.
    committed_bytes: u64,
    next_staging_id: u64,
    pool: MemoryPool,
}

impl Chain {
    /// `store` holds the watermark of `headers` and the hashed versions of `uncommitted`.
    pub(crate) fn new(
        store: Arc<Store>,
        headers: Headers,
        uncommitted: &[UncommittedBlock],
        pool: MemoryPool,
    ) -> Self {
        let mut chain = Self {
            store,
            durable_height: headers.get_watermark().height,
            headers,
            versions: BTreeMap::new(),
            logged: VecDeque::new(),
            versions_with_new_builds: Vec::new(),
            committed_bytes: 0,
            next_staging_id: 0,
            pool,
        };
        for UncommittedBlock {
            record,
            subtree_root,
        } in uncommitted
        {
            let staging_id = chain.insert_version(BlockOutput::from_record(record), 0);
            let outcome = Outcome {
                root: *subtree_root,
                write_set_digest: record.write_set_digest,
                receipts_root: Hash::digest(&record.receipts),
            };
            chain.set_outcome(record.version, staging_id, outcome);
            chain.push_logged(record.version);
            chain.mark_durable(record.version);
        }
        chain.end_epoch();
        chain
    }

    pub(crate) fn store(&self) -> &Arc<Store> {
        &self.store
    }

    pub(crate) fn headers(&self) -> &Headers {
        &self.headers
    }

    pub(crate) fn durable_height(&self) -> u64 {
        self.durable_height
    }

    /// Returns the sum of the sizes of the versions that were committed since the state was loaded.
    pub(crate) fn committed_bytes(&self) -> u64 {
        self.committed_bytes
    }

    pub(crate) fn get_watermark(&self) -> StateVersion {
        self.headers.get_watermark()
    }

    pub(crate) fn get_last_logged(&self) -> StateVersion {
        self.logged
            .back()
            .copied()
            .unwrap_or_else(|| self.get_watermark())
    }

    /// Returns the height of the highest staged version, or else of the watermark.
    pub(crate) fn get_staged_height(&self) -> u64 {
        let last = self.versions.last_key_value();
        last.map_or(self.get_watermark().height, |(version, _)| version.height)
    }

    pub(crate) fn find_staged(&self, version: StateVersion) -> Option<&StagedVersion> {
        self.versions.get(&version)
    }

    /// Iterates over the staged versions, parents before children.
    pub(crate) fn iter_staged(
        &self,
    ) -> impl ExactSizeIterator<Item = (StateVersion, &StagedVersion)> {
        self.versions
            .iter()
            .map(|(&version, staged)| (version, staged))
    }

    /// Iterates over the logged versions above the watermark, in height order.
    pub(crate) fn iter_logged(
        &self,
    ) -> impl DoubleEndedIterator<Item = StateVersion> + ExactSizeIterator {
        self.logged.iter().copied()
    }

    pub(crate) fn iter_children(&self, base: StateVersion) -> impl Iterator<Item = StateVersion> {
        let versions = self
            .versions
            .range(span_height(base.height.saturating_add(1)));
        versions
            .filter_map(move |(&version, staged)| (staged.get_base() == base).then_some(version))
    }

    /// Returns the watermark or a confirmed version at `height`.
    pub(crate) fn find_version_at(&self, height: u64) -> Option<StateVersion> {
        let watermark = Some(self.get_watermark()).filter(|watermark| watermark.height == height);
        let mut versions = self.versions.range(span_height(height));
        watermark.or_else(|| Some(*versions.rfind(|(_, staged)| staged.is_confirmed)?.0))
    }

    /// Returns whether `version` is the watermark or is staged above it.
    pub(crate) fn contains_version(&self, version: StateVersion) -> bool {
        version == self.get_watermark() || self.versions.contains_key(&version)
    }

    /// Returns whether `version` is staged, and may have another outcome in this epoch.
    pub(crate) fn is_unconfirmed(&self, version: StateVersion) -> bool {
        (self.versions.get(&version)).is_some_and(|staged| !staged.is_confirmed)
    }

    /// Returns the lowest unconfirmed version.
    pub(crate) fn find_unconfirmed(&self) -> Option<StateVersion> {
        let index = (self.logged).partition_point(|&version| !self.is_unconfirmed(version));
        self.logged.get(index).copied()
    }

    /// Returns whether the staged `version` has the outcome that was committed, or else the one in
    /// `adopted`; `None` while either side is unknown.
    pub(crate) fn compare_outcome(
        &self,
        version: StateVersion,
        adopted: &[AdoptedBuild],
    ) -> Option<bool> {
        let staged = self.versions.get(&version)?;
        let own = staged.outcome?;
        if let Some((header, Some(root))) = self.headers.find_pending(version) {
            return Some(
                own.root.is_compatible(root) && has_receipts_of(&staged.output, own, &header),
            );
        }
        let adopted = adopted.iter().find(|adopted| adopted.version == version)?;
        Some(own == adopted.outcome?)
    }

    /// Confirms the logged versions up to `confirmed_height`, and the following ones whose outcome
    /// is the expected one.
    pub(crate) fn confirm_versions(&mut self, confirmed_height: u64, adopted: &[AdoptedBuild]) {
        while let Some(version) = self.find_unconfirmed()
            && (version.height <= confirmed_height
                || self.compare_outcome(version, adopted) == Some(true))
            && let Some(staged) = self.versions.get_mut(&version)
        {
            staged.is_confirmed = true;
        }
    }

    /// Returns the height up to which every committed header is known, and so is the committed root
    /// that the lowest unconfirmed version waits for.
    pub(crate) fn get_header_height(&self) -> u64 {
        let unconfirmed = self.find_unconfirmed();
        (unconfirmed.filter(|version| !self.headers.has_peer_root(version.height)))
            .map_or(u64::MAX, |version| version.height - 1)
            .min(self.headers.last_known_height())
    }

    /// Returns how many consecutive descendants of `base` may be staged now. Without room in the pool
    /// that is one child of the watermark, unless `is_exempt`: an epoch's `start` and a proposal commit
    /// only after they are staged, so no commit makes room for them.
    pub(crate) fn count_free_depth(&self, base: StateVersion, is_exempt: bool) -> usize {
        if !self.contains_version(base) || self.is_unconfirmed(base) {
            return 0;
        }
        if self.pool.count_available_bytes() == 0 && !is_exempt {
            return usize::from(base == self.get_watermark());
        }
        MAX_STAGED_DEPTH.saturating_sub((base.height - self.get_watermark().height) as usize)
    }

    /// Returns whether the log reaches `version`, which must be on the committed lineage if it is
    /// not above the watermark.
    pub(crate) fn is_logged(&self, version: StateVersion) -> bool {
        let first_height = self.get_watermark().height.saturating_add(1);
        (version.height.checked_sub(first_height))
            .is_none_or(|index| self.logged.get(index as usize) == Some(&version))
    }

    /// As [`Self::is_logged`], and synced.
    pub(crate) fn is_durable(&self, version: StateVersion) -> bool {
        version.height <= self.durable_height && self.is_logged(version)
    }

    /// Returns whether the log must hold `version`, whatever else it holds now.
    pub(crate) fn is_adopted(&self, version: StateVersion) -> bool {
        self.versions
            .get(&version)
            .is_some_and(|staged| staged.is_adopted)
            || self.headers.is_committed(version)
    }

    /// Returns the lowest adopted version that conflicts with a logged one.
    pub(crate) fn find_adopted_rival(&self) -> Option<StateVersion> {
        // Without a fork there is one version at each height.
        if self.versions.len() as u64 == self.get_staged_height() - self.get_watermark().height {
            return None;
        }
        let last_height = self.get_last_logged().height;
        let mut lowest = self
            .iter_staged()
            .take_while(|(version, _)| version.height <= last_height);
        let rival = lowest.find(|&(version, staged)| {
            !self.is_logged(version)
                && self.is_logged(staged.get_base())
                && self.is_adopted(version)
        });
        rival.map(|(version, _)| version)
    }

    pub(crate) fn insert_header(
        &mut self,
        header: Header,
        peer_root: Option<SubtreeRoot>,
    ) -> Result {
        self.headers.insert_header(header, peer_root)
    }

    /// Marks `version` and its ancestors as adopted.
    pub(crate) fn adopt_version(&mut self, mut version: StateVersion) {
        while let Some(staged) = self.versions.get_mut(&version) {
            if std::mem::replace(&mut staged.is_adopted, true) {
                break;
            }
            version = staged.get_base();
        }
    }

    /// Discards what the previous epoch has not logged, and forgets what it has adopted or confirmed.
    pub(crate) fn end_epoch(&mut self) {
        self.retain_versions(|_, _| false);
        self.versions
            .values_mut()
            .for_each(|staged| (staged.is_adopted, staged.is_confirmed) = (false, false));
    }

    /// Adds the version that a job staged in the store, and returns its staging id.
    pub(crate) fn insert_version(&mut self, output: BlockOutput, byte_count: u64) -> u64 {
        let (base, version) = (
            output.session().base_version,
            output.session().derive_version(),
        );
        assert!(
            self.contains_version(base),
            "the base of version {version} is not staged"
        );
        let base_bytes = self
            .versions
            .get(&base)
            .map_or(self.committed_bytes, |base| base.lineage_bytes);
        self.next_staging_id += 1;
        let staged = StagedVersion {
            output,
            staging_id: self.next_staging_id,
            lineage_bytes: base_bytes + byte_count,
            _reservation: self.pool.reserve_bytes(Consumer::Versions, byte_count),
            outcome: None,
            is_adopted: false,
            is_confirmed: true,
            logged_build_count: 0,
            durable_build_count: 0,
        };
        let previous = self.versions.insert(version, staged);
        assert!(previous.is_none(), "version {version} is staged twice");
        self.next_staging_id
    }

    fn find_staging(
        &mut self,
        version: StateVersion,
        staging_id: u64,
    ) -> Option<&mut StagedVersion> {
        self.versions
            .get_mut(&version)
            .filter(|staged| staged.staging_id == staging_id)
    }

    /// Records the result of hashing, unless the staging was discarded.
    pub(crate) fn set_outcome(&mut self, version: StateVersion, staging_id: u64, outcome: Outcome) {
        if let Some(staged) = self.find_staging(version, staging_id) {
            staged.outcome = Some(outcome);
        }
    }

    /// Records that `builds` also produced a staging's output.
    pub(crate) fn add_builds(
        &mut self,
        version: StateVersion,
        staging_id: u64,
        builds: &[BuildId],
    ) {
        let staged = self.find_staging(version, staging_id);
        let has_new_build = staged.is_some_and(|staged| staged.output.add_builds(builds));
        if has_new_build && self.is_logged(version) {
            self.versions_with_new_builds.push(version);
        }
    }

    /// Returns whether the version of `adopted` is committed, or is staged with its build.
    pub(crate) fn has_build(&self, adopted: &AdoptedBuild) -> bool {
        let staged = self.versions.get(&adopted.version);
        adopted.version.height <= self.get_watermark().height
            || staged.is_some_and(|staged| staged.output.builds().contains(&adopted.build))
    }

    /// Adds the build of `adopted` to its confirmed version once both outcomes are known. Fails if
    /// they differ.
    pub(crate) fn adopt_build(&mut self, adopted: &AdoptedBuild) -> Result {
        let AdoptedBuild { version, build, .. } = *adopted;
        let staged = self
            .versions
            .get(&version)
            .filter(|staged| staged.is_confirmed && !self.has_build(adopted));
        let Some((staging_id, own, expected)) =
            staged.and_then(|staged| Some((staged.staging_id, staged.outcome?, adopted.outcome?)))
        else {
            return Ok(());
        };
        if own != expected {
            let detail =
                format!("this replica has {own:?}, but build {build} produced {expected:?}");
            return Err(ReplicaError::Divergence { version, detail });
        }
        self.add_builds(version, staging_id, &[build]);
        Ok(())
    }

    /// Returns the builds that logged versions have gained, and counts them as being logged.
    pub(crate) fn take_unlogged_builds(&mut self) -> Vec<(StateVersion, BuildId)> {
        let mut builds = Vec::new();
        for version in self.versions_with_new_builds.drain(..) {
            if let Some(staged) = self
                .versions
                .get_mut(&version)
                .filter(|staged| staged.logged_build_count > 0)
            {
                let new_builds = &staged.output.builds()[staged.logged_build_count..];
                builds.extend(new_builds.iter().map(|&build| (version, build)));
                staged.logged_build_count = staged.output.builds().len();
            }
        }
        builds
    }

    /// Counts `version`, a child of the last logged one, as being logged, and returns its output.
    pub(crate) fn push_logged(&mut self, version: StateVersion) -> BlockOutput {
        let last = self.get_last_logged();
        let staged = self
            .versions
            .get_mut(&version)
            .filter(|staged| staged.get_base() == last);
        let staged = staged.expect("only a staged child extends the log");
        staged.logged_build_count = staged.output.builds().len();
        self.logged.push_back(version);
        staged.output.clone()
    }

    /// Records that all that is being logged about `version` and its ancestors is synced.
    pub(crate) fn mark_durable(&mut self, version: StateVersion) {
        if self.is_logged(version)
            && let Some(staged) = self.versions.get_mut(&version)
        {
            staged.durable_build_count = staged.logged_build_count;
            self.durable_height = self.durable_height.max(version.height);
        }
    }

    /// Removes the versions that are not logged and that `is_retained` rejects, with their
    /// descendants, and the versions whose parent is gone.
    pub(crate) fn retain_versions(&mut self, is_retained: impl Fn(&Self, StateVersion) -> bool) {
        if self.versions.len() == self.logged.len() {
            return;
        }
        let versions: Vec<_> = self
            .iter_staged()
            .map(|(version, staged)| (version, staged.get_base()))
            .collect();
        for (version, base) in versions {
            let is_needed = self.is_logged(version) || is_retained(self, version);
            if !(is_needed && self.contains_version(base)) {
                tracing::debug!(%version, "discarded version");
                self.versions.remove(&version);
                // The only possible error says that it was discarded with its parent.
                let _ = self.store.discard(version);
            }
        }
    }

    /// Removes the logged versions above `height`, which is not below the watermark.
    pub(crate) fn truncate_above(&mut self, height: u64) {
        let removed = self
            .logged
            .split_off((height - self.get_watermark().height) as usize);
        tracing::info!(height, block_count = removed.len(), "truncating the log");
        self.durable_height = self.durable_height.min(height);
        self.retain_versions(|_, version| removed.front() != Some(&version));
    }

    /// Moves the watermark to the next version if that is committed, durable, confirmed and hashed,
    /// and returns its header.
    pub(crate) fn commit_next(&mut self) -> Result<Option<CommittedHeader>> {
        let Some(&version) = self
            .logged
            .front()
            .filter(|&&version| self.is_durable(version) && !self.is_unconfirmed(version))
        else {
            return Ok(None);
        };
        let staged = &self.versions[&version];
        let (Some((header, peer_root)), Some(outcome)) =
            (self.headers.find_pending(version), staged.outcome)
        else {
            return Ok(None);
        };
        let subtree_root = outcome.root;
        if let Some(peer_root) = peer_root {
            check_peer_root(version, subtree_root, peer_root)?;
        }
        if !has_receipts_of(&staged.output, outcome, &header) {
            let (own, expected) = (outcome.receipts_root, header.receipts_root);
            let detail = format!("the receipts root is {own}, but the header has {expected}");
            return Err(ReplicaError::Divergence { version, detail });
        }
        let header = CommittedHeader {
            header,
            subtree_root,
        };
        self.headers
            .push_committed(header, staged.output.receipts().clone());
        self.committed_bytes = staged.lineage_bytes;
        self.logged.pop_front();
        self.versions.remove(&version);
        if self
            .versions
            .range(span_height(version.height))
            .next()
            .is_some()
        {
            // Its rivals have lost their parent.
            self.retain_versions(|_, _| true);
        }
        Ok(Some(header))
    }

    /// Moves the watermark over `blocks`, which a replay has applied to the store and the log.
    pub(crate) fn commit_replayed(&mut self, blocks: Vec<(BlockRecord, CommittedHeader)>) {
        assert!(self.versions.is_empty(), "a replay begins at the watermark");
        for (record, header) in blocks {
            self.headers.push_committed(header, record.receipts);
        }
        self.durable_height = self.get_watermark().height;
    }
}

/// Returns whether the receipts of `output`, if its partition stores any, are those of `header`.
fn has_receipts_of(output: &BlockOutput, outcome: Outcome, header: &Header) -> bool {
    output.receipts().is_empty() || outcome.receipts_root == header.receipts_root
}

/// Fails unless this replica's `root` at `version` equals another replica's (P1).
pub(crate) fn check_peer_root(
    version: StateVersion,
    root: SubtreeRoot,
    peer_root: SubtreeRoot,
) -> Result {
    if root.is_compatible(peer_root) {
        return Ok(());
    }
    let detail = format!("the root is {root:?}, but a peer has {peer_root:?}");
    Err(ReplicaError::Divergence { version, detail })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_chain, create_header, create_version, hash_version, stage_child};

    fn commit_version(chain: &mut Chain, height: u64) -> bool {
        chain
            .insert_header(create_header(height).header, None)
            .unwrap();
        chain.commit_next().unwrap().is_some()
    }

    #[test]
    fn version_commits_only_when_durable_and_hashed_and_then_its_rivals_are_discarded() {
        let mut chain = create_chain();
        let version = stage_child(&mut chain, create_version(0), 0, 0);
        let rival = stage_child(&mut chain, create_version(0), 1, 0);
        let rival_child = stage_child(&mut chain, rival, 0, 0);
        let child = stage_child(&mut chain, version, 0, 0);
        chain.push_logged(version);
        assert!(!commit_version(&mut chain, 1));
        chain.mark_durable(version);
        assert!(!commit_version(&mut chain, 1));
        hash_version(&mut chain, version);
        assert!(commit_version(&mut chain, 1));
        assert!(chain.iter_staged().map(|(version, _)| version).eq([child]));
        assert!(!chain.store().contains_version(rival_child));
    }

    #[test]
    fn branch_is_bounded_in_bytes_until_it_commits_but_a_start_is_not() {
        let mut chain = create_chain();
        let capacity_bytes = chain.pool.capacity_bytes();
        let first = stage_child(&mut chain, create_version(0), 0, capacity_bytes - 1);
        assert_eq!(chain.count_free_depth(first, false), MAX_STAGED_DEPTH - 1);
        let second = stage_child(&mut chain, first, 0, 1);
        assert_eq!(chain.count_free_depth(second, false), 0);
        assert_eq!(chain.count_free_depth(second, true), MAX_STAGED_DEPTH - 2);
        chain.push_logged(first);
        chain.mark_durable(first);
        hash_version(&mut chain, first);
        assert!(commit_version(&mut chain, 1));
        assert_eq!(chain.count_free_depth(second, false), MAX_STAGED_DEPTH - 1);
    }

    #[test]
    fn rival_of_a_logged_version_is_found_once_it_is_adopted() {
        let mut chain = create_chain();
        let logged = stage_child(&mut chain, create_version(0), 0, 0);
        let rival = stage_child(&mut chain, create_version(0), 1, 0);
        let rival_child = stage_child(&mut chain, rival, 0, 0);
        chain.push_logged(logged);
        assert_eq!(chain.find_adopted_rival(), None);
        chain.adopt_version(rival_child);
        assert_eq!(chain.find_adopted_rival(), Some(rival));
        chain.truncate_above(0);
        assert!(!chain.contains_version(logged) && chain.contains_version(rival_child));
    }
}
