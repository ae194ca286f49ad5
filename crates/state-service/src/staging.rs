//! Turning complete outputs and fetched records into staged versions.
//!
//! One job stages a run of consecutive versions in the store, so a backlog of small blocks does not
//! wait for the state machine between them. The job *claims* its versions: nothing else stages one
//! of them until the job's results have entered the chain or have been discarded.

use std::collections::BTreeSet;

use kiroa_protocol::Tag;
use kiroa_storage::BlockRecord;
use kiroa_trie::{Store, StoreError, WriteSet};
use kiroa_types::{BuildId, StateVersion};

use crate::{
    chain::Chain,
    collected::CollectedOutputs,
    contributions::CompleteOutput,
    error::Result,
    output::{BlockOutput, count_record_bytes},
};

/// A run ends with the input that reaches this size, because reads wait for the whole job.
const MAX_RUN_BYTES: usize = 512 << 10;
const MAX_RUN_LENGTH: usize = 8;

enum Input {
    Output(CompleteOutput),
    Record(Box<BlockRecord>),
}

/// The inputs of consecutive versions.
pub(crate) struct StagingJob {
    inputs: Vec<(StateVersion, Input)>,
    /// The staging id and the output of the only version, if that is staged already.
    staged: Option<(u64, BlockOutput)>,
}

enum Effect {
    /// The version is in the store, with this approximate size.
    Staged(Box<BlockOutput>, u64),
    /// The input equals the staging with this id, and names these builds.
    Reproduced(u64, Vec<BuildId>),
    Invalid(String),
    /// The base version is not in the store, or a segment is unreadable. An output is returned for
    /// another job.
    Unused(Option<Box<CompleteOutput>>, StoreError),
}

/// What a job did with one input.
pub(crate) struct StagingResult {
    version: StateVersion,
    /// `None` for a fetched record.
    tag: Option<Tag>,
    effect: Effect,
}

/// What a [`StagingResult`] changed in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    None,
    Staged,
    /// The version was staged before, with the same output.
    Reproduced,
    Invalid,
}

impl StagingResult {
    pub(crate) fn version(&self) -> StateVersion {
        self.version
    }

    pub(crate) fn is_from_peer(&self) -> bool {
        self.tag.is_none()
    }

    /// Returns why the input must be staged again, if it must.
    pub(crate) fn get_retryable_error(&self) -> Option<&StoreError> {
        match &self.effect {
            Effect::Unused(_, error) => Some(error),
            _ => None,
        }
    }
}

impl Input {
    fn resolve_output(&self, store: &Store) -> Result<(BlockOutput, WriteSet), StoreError> {
        match self {
            Self::Output(CompleteOutput {
                tag,
                build,
                early_updates,
                updates,
                receipts,
                ..
            }) => {
                let base = tag.session.base_version;
                let write_set = match early_updates {
                    Some(early) => store.resolve_with_early(base, early, updates)?,
                    None => store.resolve_grouped(base, updates)?,
                };
                Ok((
                    BlockOutput::new(tag.session, write_set.clone(), receipts.clone(), *build),
                    write_set,
                ))
            }
            Self::Record(record) => {
                let write_set = store.decode_write_set(record.base_version, &record.write_set)?;
                let digest = write_set.digest();
                if ![digest, BlockRecord::UNKNOWN_DIGEST].contains(&record.write_set_digest) {
                    let reason = "the write set does not match its digest";
                    return Err(StoreError::Malformed { offset: 0, reason });
                }
                let output = BlockOutput::from_decoded_record(record, write_set.clone(), digest);
                Ok((output, write_set))
            }
        }
    }
}

impl StagingJob {
    pub(crate) fn get_first_version(&self) -> StateVersion {
        self.inputs[0].0
    }

    /// Returns whether the job only repeats a known output of a known build, as a check.
    pub(crate) fn is_redundant(&self) -> bool {
        let is_known = |staged: &BlockOutput| match &self.inputs[0].1 {
            Input::Output(output) => staged.builds().contains(&output.build),
            Input::Record(_) => false,
        };
        self.staged
            .as_ref()
            .is_some_and(|(_, staged)| is_known(staged))
    }

    /// Stages each version, or compares it with the staged one. Fails only if those differ.
    pub(crate) fn run(self, store: &Store) -> Result<Vec<StagingResult>> {
        let process_input = |(version, input): (StateVersion, Input)| {
            let effect = match (input.resolve_output(store), &self.staged) {
                (Ok((output, _)), Some((staging_id, staged))) => {
                    staged.check_equal(&output)?;
                    Ok(Effect::Reproduced(*staging_id, output.builds().to_vec()))
                }
                (Ok((output, write_set)), None) => {
                    let byte_count = write_set.count_retained_bytes() as u64;
                    match store.stage(output.session().base_version, version, write_set) {
                        Err(error @ StoreError::UnknownVersion(_)) => Err(error),
                        result => result.map(|()| Ok(Effect::Staged(output.into(), byte_count)))?,
                    }
                }
                (
                    Err(error @ (StoreError::UnknownVersion(_) | StoreError::Unreadable { .. })),
                    _,
                ) => Err(error),
                (Err(error), _) => Ok(Effect::Invalid(error.to_string())),
            };
            let output = match input {
                Input::Output(output) => Some(output),
                Input::Record(_) => None,
            };
            let tag = output.as_ref().map(|output| output.tag);
            let effect = effect.unwrap_or_else(|error| Effect::Unused(output.map(Box::new), error));
            Ok(StagingResult {
                version,
                tag,
                effect,
            })
        };
        self.inputs.into_iter().map(process_input).collect()
    }
}

#[derive(Default)]
pub(crate) struct Staging {
    claimed: BTreeSet<StateVersion>,
    /// The claims from before the last loss of a leader, whose inputs may have another outcome.
    void_claims: BTreeSet<StateVersion>,
}

impl Staging {
    pub(crate) fn is_running(&self) -> bool {
        !self.claimed.is_empty()
    }

    /// Makes the results of the running jobs void.
    pub(crate) fn void_jobs(&mut self) {
        self.void_claims.clone_from(&self.claimed);
    }

    /// Returns a job for the descendants of `base` that `take_input` yields, at most
    /// `max_count` in all. `take_input` gets the previous version, and returns the next one with its
    /// input and that input's size, among those for which its second argument holds.
    fn claim_run(
        &mut self,
        chain: &Chain,
        base: StateVersion,
        max_count: usize,
        mut take_input: impl FnMut(
            StateVersion,
            &dyn Fn(StateVersion) -> bool,
        ) -> Option<(StateVersion, Input, usize)>,
    ) -> Option<StagingJob> {
        let mut job = StagingJob {
            inputs: Vec::new(),
            staged: None,
        };
        let (mut previous, mut run_bytes) = (base, 0);
        while job.staged.is_none()
            && job.inputs.len() < max_count.min(MAX_RUN_LENGTH)
            && run_bytes < MAX_RUN_BYTES
        {
            let Some((version, input, byte_count)) =
                take_input(previous, &|version| !self.claimed.contains(&version))
            else {
                break;
            };
            // The parent of a staged version is staged, so only the first of a run can be.
            job.staged = chain
                .find_staged(version)
                .map(|staged| (staged.staging_id(), staged.output().clone()));
            job.inputs.push((version, input));
            self.claimed.insert(version);
            (previous, run_bytes) = (version, run_bytes + byte_count);
        }
        (!job.inputs.is_empty()).then_some(job)
    }

    /// Returns a job that begins with a complete output whose base version is staged, and that
    /// stages nothing above `max_height`.
    pub(crate) fn poll_output_job(
        &mut self,
        chain: &Chain,
        collected: &mut CollectedOutputs,
        max_height: u64,
        is_proposal: impl Fn(StateVersion) -> bool,
    ) -> Option<StagingJob> {
        let (base, max_count) = (collected
            .iter_versions(0..=max_height.min(chain.get_staged_height().saturating_add(1))))
        .filter(|(version, _)| !self.claimed.contains(version))
        .map(|(version, base)| (base, chain.count_free_depth(base, is_proposal(version))))
        .find(|&(_, max_count)| max_count > 0)?;
        self.claim_run(chain, base, max_count, |previous, is_unclaimed| {
            let height = previous
                .height
                .checked_add(1)
                .filter(|&it| it <= max_height)?;
            let (version, _) = (collected.iter_versions(height..=height))
                .find(|&(version, base)| base == previous && is_unclaimed(version))?;
            let output = collected.take_output(version)?;
            let byte_count = output.byte_count;
            Some((version, Input::Output(output), byte_count))
        })
    }

    /// Returns a job for the first of the consecutive `records`, if its base version is staged.
    pub(crate) fn poll_record_job<'a>(
        &mut self,
        chain: &Chain,
        records: impl Iterator<Item = &'a BlockRecord>,
    ) -> Option<StagingJob> {
        let mut records = records.peekable();
        let base = records.peek()?.base_version;
        let is_start = chain.headers().last_known_height() == chain.get_watermark().height;
        self.claim_run(
            chain,
            base,
            chain.count_free_depth(base, is_start),
            |_, is_unclaimed| {
                let record = records.next().filter(|record| {
                    is_unclaimed(record.version) && !chain.is_unconfirmed(record.version)
                })?;
                Some((
                    record.version,
                    Input::Record(record.clone().into()),
                    count_record_bytes(record),
                ))
            },
        )
    }

    /// Enters `result` into the chain, unless its job outlived its input. `is_record_queued` says
    /// whether a fetched record of the version still waits.
    pub(crate) fn finish_input(
        &mut self,
        result: StagingResult,
        chain: &mut Chain,
        collected: &mut CollectedOutputs,
        is_record_queued: bool,
    ) -> Change {
        let StagingResult {
            version,
            tag,
            mut effect,
        } = result;
        assert!(
            self.claimed.remove(&version),
            "version {version} was not claimed"
        );
        let unused = match &mut effect {
            Effect::Unused(output, _) => output.take().map(|output| *output),
            _ => None,
        };
        let is_needed = !self.void_claims.remove(&version)
            && tag.map_or(is_record_queued, |tag| {
                collected.finish_output(version, &tag, unused)
            });
        match effect {
            Effect::Staged(output, byte_count) => {
                // The store lacks the version if its parent was discarded under the job.
                if is_needed
                    && chain.contains_version(output.session().base_version)
                    && chain.store().contains_version(version)
                {
                    chain.insert_version(*output, byte_count);
                    return Change::Staged;
                }
                let _ = chain.store().discard(version);
                Change::None
            }
            Effect::Reproduced(staging_id, builds) if is_needed => {
                chain.add_builds(version, staging_id, &builds);
                Change::Reproduced
            }
            Effect::Invalid(reason) if is_needed => {
                tracing::warn!(%version, reason, is_from_peer = tag.is_none(), "dropped an invalid output");
                Change::Invalid
            }
            Effect::Reproduced(..) | Effect::Invalid(_) | Effect::Unused(..) => Change::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use kiroa_trie::GroupedUpdates;
    use kiroa_types::{Hash, Partitioning, UpdateListBuilder};

    use super::*;
    use crate::testing::{create_chain, create_complete_output, create_pool, create_version};

    fn collect_outputs(outputs: impl IntoIterator<Item = CompleteOutput>) -> CollectedOutputs {
        let mut collected = CollectedOutputs::new(create_pool());
        outputs
            .into_iter()
            .for_each(|output| collected.insert_output(output));
        collected
    }

    /// Runs the next job, calls `interrupt`, and enters the job's results.
    fn run_job(
        chain: &mut Chain,
        collected: &mut CollectedOutputs,
        interrupt: fn(&mut CollectedOutputs),
    ) -> Vec<Change> {
        let mut staging = Staging::default();
        let job = staging
            .poll_output_job(chain, collected, u64::MAX, |_| false)
            .unwrap();
        assert!(
            staging
                .poll_output_job(chain, collected, u64::MAX, |_| false)
                .is_none()
        );
        let results = job.run(chain.store()).unwrap().into_iter();
        interrupt(collected);
        let changes = results
            .map(|result| staging.finish_input(result, chain, collected, false))
            .collect();
        assert!(!staging.is_running());
        changes
    }

    #[test]
    fn consecutive_outputs_share_a_job_up_to_its_limits() {
        let mut outputs: Vec<_> = (1..=12).map(create_complete_output).collect();
        outputs[9].byte_count = MAX_RUN_BYTES;
        let (mut chain, mut collected) = (create_chain(), collect_outputs(outputs));
        for expected_count in [MAX_RUN_LENGTH, 2, 2] {
            assert_eq!(
                run_job(&mut chain, &mut collected, |_| ()),
                vec![Change::Staged; expected_count]
            );
        }
        assert_eq!(
            (chain.get_staged_height(), collected.output_count()),
            (12, 0)
        );
    }

    #[test]
    fn outputs_after_an_invalid_one_keep_waiting() {
        let mut outputs = [1, 2, 3].map(create_complete_output);
        let mut foreign_updates = UpdateListBuilder::default();
        foreign_updates.push_credit(&Hash([0xff; 32]), 1);
        outputs[1].updates = vec![GroupedUpdates::new(
            Partitioning::new(2).unwrap(),
            &foreign_updates.finish(),
        )];
        let (mut chain, mut collected) = (create_chain(), collect_outputs(outputs));
        assert_eq!(
            run_job(&mut chain, &mut collected, |_| ()),
            [Change::Staged, Change::Invalid, Change::None]
        );
        collected.insert_output(create_complete_output(2));
        assert_eq!(
            run_job(&mut chain, &mut collected, |_| ()),
            [Change::Staged; 2]
        );
    }

    #[test]
    fn p1_result_from_an_earlier_epoch_is_not_taken_for_a_record_that_was_fetched_again() {
        let (mut chain, mut staging) = (create_chain(), Staging::default());
        let mut collected = collect_outputs([create_complete_output(1)]);
        let job = staging
            .poll_output_job(&chain, &mut collected, u64::MAX, |_| false)
            .unwrap();
        staging.void_jobs();
        let mut result = job.run(chain.store()).unwrap().remove(0);
        result.tag = None;
        let change = staging.finish_input(result, &mut chain, &mut collected, true);
        assert_eq!(change, Change::None);
        assert!(!chain.store().contains_version(create_version(1)));
    }

    #[test]
    fn versions_that_were_abandoned_under_the_job_leave_the_store() {
        let (mut chain, mut collected) = (
            create_chain(),
            collect_outputs([1, 2].map(create_complete_output)),
        );
        let changes = run_job(&mut chain, &mut collected, |collected| {
            collected.retain_outputs(|version| version.height == 1)
        });
        assert_eq!(changes, [Change::Staged, Change::None]);
        assert!(!chain.store().contains_version(create_version(2)));
    }
}
