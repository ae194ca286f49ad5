//! Hashing staged versions. A version is hashed after its parent, so that no job waits for another.

use std::collections::BTreeSet;

use kiroa_protocol::Outcome;
use kiroa_trie::{Store, StoreError};
use kiroa_types::{Hash, StateVersion};

use crate::{chain::Chain, error::Result, output::BlockOutput};

/// A backlog is hashed in runs of this many versions, without a return to the state machine.
pub(crate) const MAX_RUN_LENGTH: usize = 4;

/// Consecutive versions with their staging ids.
pub(crate) struct HashingJob(Vec<(StateVersion, u64, BlockOutput)>);

pub(crate) struct HashingResult(Vec<(StateVersion, u64, Result<Outcome, StoreError>)>);

impl HashingResult {
    /// Returns the error after which a version must be hashed again, if there is one.
    pub(crate) fn find_retryable_error(&self) -> Option<&StoreError> {
        let mut errors = (self.0.iter()).filter_map(|(.., outcome)| outcome.as_ref().err());
        errors.find(|error| matches!(error, StoreError::Unreadable { .. }))
    }
}

impl HashingJob {
    pub(crate) fn get_last_version(&self) -> StateVersion {
        self.0[self.0.len() - 1].0
    }

    pub(crate) fn run(self, store: &Store) -> HashingResult {
        // The log needs the digests before its sync, which then overlaps with the root.
        (self.0.iter()).for_each(|(.., output)| _ = output.compute_write_set_digest());
        // This hashes all versions in one parallel section. A failure is reported again below.
        let _ = store.compute_root(self.get_last_version());
        let hash_version = |(version, staging_id, output): (_, _, BlockOutput)| {
            let outcome = store.compute_root(version).map(|root| Outcome {
                root,
                write_set_digest: output.compute_write_set_digest(),
                receipts_root: Hash::digest(output.receipts()),
            });
            (version, staging_id, outcome)
        };
        HashingResult(self.0.into_iter().map(hash_version).collect())
    }
}

#[derive(Default)]
pub(crate) struct Hashing {
    /// The unhashed versions whose parent is hashed and that no job has, with their staging ids.
    ready: Vec<(StateVersion, u64)>,
    /// Includes the jobs of discarded versions, which may still move the store's cursors.
    job_count: usize,
}

impl Hashing {
    pub(crate) fn is_running(&self) -> bool {
        self.job_count > 0
    }

    /// Records that `version` was staged.
    pub(crate) fn push_version(&mut self, chain: &Chain, version: StateVersion) {
        if let Some(staged) = chain.find_staged(version)
            && chain
                .find_staged(staged.get_base())
                .is_none_or(|base| base.outcome().is_some())
        {
            self.ready.push((version, staged.staging_id()));
        }
    }

    pub(crate) fn poll_job(&mut self, chain: &Chain) -> Option<HashingJob> {
        let is_staged = |&(version, staging_id): &(StateVersion, u64)| {
            chain
                .find_staged(version)
                .is_some_and(|staged| staged.staging_id() == staging_id)
        };
        let (first, _) = std::iter::from_fn(|| self.ready.pop()).find(is_staged)?;
        let versions = std::iter::successors(Some(first), |&base| chain.iter_children(base).next());
        let describe_version = |version| {
            let staged = chain.find_staged(version)?;
            Some((version, staged.staging_id(), staged.output().clone()))
        };
        self.job_count += 1;
        Some(HashingJob(
            versions
                .map_while(describe_version)
                .take(MAX_RUN_LENGTH)
                .collect(),
        ))
    }

    /// Enters the outcomes into the chain, and returns the versions that are now hashed.
    pub(crate) fn finish_job(
        &mut self,
        chain: &mut Chain,
        result: HashingResult,
    ) -> Result<Vec<StateVersion>> {
        self.job_count -= 1;
        let (mut versions, mut unreadable) = (Vec::new(), None);
        for (version, staging_id, outcome) in result.0 {
            if chain
                .find_staged(version)
                .is_some_and(|staged| staged.staging_id() == staging_id)
            {
                if matches!(outcome, Err(StoreError::Unreadable { .. })) {
                    unreadable = Some(version);
                    break;
                }
                chain.set_outcome(version, staging_id, outcome?);
                versions.push(version);
            }
        }
        let children = versions
            .iter()
            .flat_map(|&version| chain.iter_children(version));
        let children = children.filter(|child| !versions.contains(child));
        for child in BTreeSet::from_iter(children.chain(unreadable)) {
            self.push_version(chain, child);
        }
        Ok(versions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_chain, create_version, stage_child};

    #[test]
    fn every_version_of_a_tree_is_hashed_once_and_after_its_parent() {
        let (mut chain, mut hashing) = (create_chain(), Hashing::default());
        for (base_height, variant) in
            (0..7)
                .map(|height| (height, 0))
                .chain([(0, 1), (2, 1), (5, 1)])
        {
            let version = stage_child(&mut chain, create_version(base_height), variant, 0);
            hashing.push_version(&chain, version);
        }
        let (mut hashed, mut job_count) = (vec![create_version(0)], 0);
        while let Some(job) = hashing.poll_job(&chain) {
            let result = job.run(chain.store());
            for version in hashing.finish_job(&mut chain, result).unwrap() {
                assert!(
                    hashed.contains(&chain.find_staged(version).unwrap().get_base())
                        && !hashed.contains(&version)
                );
                hashed.push(version);
            }
            job_count += 1;
        }
        assert_eq!(hashed.len(), 11);
        assert!(job_count <= 5, "{job_count} jobs");
    }

    #[test]
    fn result_of_a_discarded_staging_does_not_reach_a_later_one() {
        let (mut chain, mut hashing) = (create_chain(), Hashing::default());
        let version = stage_child(&mut chain, create_version(0), 0, 0);
        hashing.push_version(&chain, version);
        let job = hashing.poll_job(&chain).unwrap();
        chain.end_epoch();
        let result = job.run(chain.store());
        stage_child(&mut chain, create_version(0), 0, 0);
        assert_eq!(hashing.finish_job(&mut chain, result).unwrap(), []);
        assert_eq!(chain.find_staged(version).unwrap().outcome(), None);
    }
}
