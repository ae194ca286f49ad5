//! The quorum rule. Elections, admissions, clean stops, recoveries and exports all use this one.

use crate::{MembershipRecord, PartitionTarget, VoterSet};

/// How a replica answered one round of requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum VoterAnswer {
    /// It did not answer, or has not read its disk yet.
    Silent,
    /// It has no log.
    Empty {
        /// The lower bound on the tolerance in the voter's `cluster.toml`.
        min_tolerance: u16,
    },
    /// Its disk may be old.
    Unverified {
        /// As in [`Self::Empty`].
        min_tolerance: u16,
    },
    /// It has forgotten nothing that a commit relies on.
    Verified,
}

/// The least reliable kind of voter that a quorum needs. Every quorum is safe within the fault
/// model; this only decides how long its user waits for evidence of a fault beyond it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum QuorumBasis {
    /// Every majority has one of its verified voters, so the number of faulty disks is irrelevant.
    Verified,
    /// It assumes that at most `tolerance` disks are old.
    Unverified,
    /// It assumes the same, although one of those disks is known to be lost.
    Empty,
}

impl VoterSet {
    /// Returns the basis if the answers share with each majority a voter that has forgotten nothing,
    /// while at least `least_tolerance` disks may be faulty.
    fn classify_quorum(
        &self,
        least_tolerance: u16,
        get_answer: impl Fn(u16) -> VoterAnswer,
    ) -> Option<QuorumBasis> {
        let (mut silent_count, mut empty_count, mut unverified_count) = (0, 0, 0);
        let mut tolerance = self.tolerance.max(least_tolerance);
        for &voter in &self.voters {
            let (count, min_tolerance) = match get_answer(voter) {
                VoterAnswer::Silent => (&mut silent_count, 0),
                VoterAnswer::Empty { min_tolerance } => (&mut empty_count, min_tolerance),
                VoterAnswer::Unverified { min_tolerance } => (&mut unverified_count, min_tolerance),
                VoterAnswer::Verified => continue,
            };
            *count += 1;
            // An old disk can hold a set from before an increase of the tolerance.
            tolerance = tolerance.max(min_tolerance);
        }
        let majority_size = self.get_majority_size();
        let is_quorum = |silent_count: usize, unverified_count: usize| {
            self.voters.len() - silent_count >= majority_size
                && silent_count + usize::from(tolerance).min(unverified_count) < majority_size
        };
        let logless_count = silent_count + empty_count;
        if !is_quorum(silent_count, unverified_count + empty_count) {
            None
        } else if logless_count + unverified_count < majority_size {
            Some(QuorumBasis::Verified)
        } else if is_quorum(logless_count, unverified_count) {
            Some(QuorumBasis::Unverified)
        } else {
            // More empty disks prove a fault beyond the model. Two voters have tolerance 0, but both
            // have every commit, so they survive one.
            let is_tolerated = empty_count <= self.tolerance.max(1).into();
            (is_tolerated && logless_count < majority_size).then_some(QuorumBasis::Empty)
        }
    }

    /// Returns whether the answers share with each majority a voter that has forgotten nothing.
    pub fn has_quorum(&self, get_answer: impl Fn(u16) -> VoterAnswer) -> bool {
        self.classify_quorum(0, get_answer).is_some()
    }
}

impl MembershipRecord {
    fn classify_quorum(
        &self,
        least_tolerance: u16,
        get_answer: impl Fn(u16) -> VoterAnswer,
    ) -> Option<QuorumBasis> {
        self.list_sets()
            .try_fold(QuorumBasis::Verified, |basis, set| {
                Some(basis.max(set.classify_quorum(least_tolerance, &get_answer)?))
            })
    }

    /// Returns whether the answers are a [quorum](VoterSet::has_quorum) of each set.
    pub fn has_quorum(&self, get_answer: impl Fn(u16) -> VoterAnswer) -> bool {
        self.classify_quorum(0, get_answer).is_some()
    }

    /// Returns whether every majority has a verified voter among the answers. Those then know every
    /// commit and every durable record, even if they are too few to elect, as one of two voters is.
    pub fn is_known_to_verified_voters(&self, get_answer: impl Fn(u16) -> VoterAnswer) -> bool {
        let is_unreliable = |voter| get_answer(voter) != VoterAnswer::Verified;
        !self.list_sets().any(|set| set.has_majority(is_unreliable))
    }
}

impl PartitionTarget {
    /// Returns the basis if the answers of this partition's replicas are a quorum of `record`, which
    /// is the latest record among them.
    ///
    /// While the tolerance rises, `min_tolerance` is still low, but a larger set may already commit.
    /// Answers that would be no quorum at the target's tolerance therefore count only together with
    /// those of all replicas that can have a later record (P3).
    pub fn classify_quorum(
        &self,
        record: &MembershipRecord,
        get_answer: impl Fn(u16) -> VoterAnswer,
    ) -> Option<QuorumBasis> {
        let basis = record.classify_quorum(0, &get_answer)?;
        let has_answered = |replica| get_answer(replica) != VoterAnswer::Silent;
        let is_latest = record
            .classify_quorum(self.set.tolerance, &get_answer)
            .is_some()
            || self.is_installed_by_recovery(record)
            || self.list_possible_voters(record).all(has_answered);
        is_latest.then_some(basis)
    }

    /// Returns whether a recovery has installed `record`, possibly without replicas that never answer
    /// again. Its first leader replaces it at once, before any of those can vote.
    fn is_installed_by_recovery(&self, record: &MembershipRecord) -> bool {
        self.is_recovered && record.config_revision == 0
    }

    /// Lists the replicas that may vote in `record` or a later one. A leaving replica exits for good
    /// once a record of its removal's revision omits it, so it is awaited only before such a record.
    fn list_possible_voters(&self, record: &MembershipRecord) -> impl Iterator<Item = u16> {
        self.list_replicas().into_iter().filter(move |replica| {
            let removal_revision = self.removal_revisions.get(replica);
            !self.leaving.contains(replica)
                || record.is_member(*replica)
                || removal_revision.is_some_and(|&it| record.config_revision < it)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{QuorumBasis::*, *};

    /// `answers` has a character for each replica: `v` is verified, `e` is empty, `-` is silent, `u` is
    /// unverified, and a digit is unverified with that `min_tolerance`.
    fn parse_answer(answers: &str, voter: u16) -> VoterAnswer {
        match answers.as_bytes()[usize::from(voter)] {
            b'v' => VoterAnswer::Verified,
            b'-' => VoterAnswer::Silent,
            b'e' => VoterAnswer::Empty { min_tolerance: 0 },
            b'u' => VoterAnswer::Unverified { min_tolerance: 0 },
            digit => VoterAnswer::Unverified {
                min_tolerance: (digit - b'0').into(),
            },
        }
    }

    fn classify_answers(record: &MembershipRecord, answers: &str) -> Option<QuorumBasis> {
        record.classify_quorum(0, |voter| parse_answer(answers, voter))
    }

    fn has_quorum(target: &PartitionTarget, record: &MembershipRecord, answers: &str) -> bool {
        let get_answer = |voter| parse_answer(answers, voter);
        target.classify_quorum(record, get_answer).is_some()
    }

    #[test]
    fn quorum_shares_a_correct_voter_with_each_majority() {
        for (answers, tolerance, expected) in [
            ("vv-", 1, true),
            ("v0-", 1, false),
            ("000", 1, true),
            ("00", 1, true),
            ("v-", 1, false),
            ("000-", 1, true),
            ("vv--", 1, false),
            ("vvv--", 2, true),
            ("vv00-", 2, false),
            ("0", 0, true),
            ("1", 0, false),
        ] {
            let set = VoterSet {
                tolerance,
                ..VoterSet::new(0..answers.len() as u16)
            };
            let has_quorum = set.has_quorum(|voter| parse_answer(answers, voter));
            assert_eq!(has_quorum, expected, "{answers} at tolerance {tolerance}");
        }
    }

    #[test]
    fn joint_record_needs_both_sets() {
        let record = MembershipRecord {
            next_set: Some(VoterSet::new(2..5)),
            ..MembershipRecord::new(1, 0, VoterSet::new(0..3))
        };
        for (answers, expected) in [("vv---", false), ("---vv", false), ("-vvv-", true)] {
            let get_answer = |voter| parse_answer(answers, voter);
            assert_eq!(record.has_quorum(get_answer), expected, "{answers}");
            let is_verified = |voter| get_answer(voter) == VoterAnswer::Verified;
            assert_eq!(record.has_majority(is_verified), expected, "{answers}");
        }
    }

    #[test]
    fn p3_basis_is_the_least_reliable_voter_that_the_quorum_needs() {
        for (answers, expected) in [
            ("vv-", Some(Verified)),
            ("vve", Some(Verified)),
            ("vu-", None),
            ("vuu", Some(Unverified)),
            ("uue", Some(Empty)),
            ("vee", None),
            ("vu", Some(Verified)),
            ("ue", Some(Empty)),
            ("ee", None),
            ("u", Some(Unverified)),
            ("e", None),
            ("uuu-", Some(Unverified)),
            ("uuue", Some(Unverified)),
            ("uue-", Some(Empty)),
            ("uuee", None),
            ("uuuee", Some(Empty)),
        ] {
            let record = MembershipRecord::new(1, 0, VoterSet::new(0..answers.len() as u16));
            assert_eq!(classify_answers(&record, answers), expected, "{answers}");
        }
    }

    #[test]
    fn p3_joint_record_has_the_basis_of_its_less_reliable_set() {
        let record = MembershipRecord {
            next_set: Some(VoterSet::new(1..4)),
            ..MembershipRecord::new(1, 0, VoterSet::new([0]))
        };
        let bases = ["vvv-", "uvv-", "vuue", "-vvv"].map(|it| classify_answers(&record, it));
        assert_eq!(bases, [Some(Verified), Some(Unverified), Some(Empty), None]);
    }

    #[test]
    fn p3_quorum_below_the_tolerance_of_the_target_needs_every_replica_that_may_vote() {
        for (voter_count, answers, expected) in [
            (1, "u--", false),
            (1, "ue-", false),
            (1, "uee", true),
            (1, "v--", true),
            (2, "uu-", true),
            (3, "uuu-e", false),
            (3, "uuuee", true),
            (3, "vuu--", false),
            (3, "vvu--", true),
        ] {
            let target = PartitionTarget::new(0..answers.len() as u16);
            let record = MembershipRecord::new(1, 0, VoterSet::new(0..voter_count));
            assert_eq!(has_quorum(&target, &record, answers), expected, "{answers}");
        }
    }

    #[test]
    fn p3_leaving_replica_must_answer_unless_the_record_follows_its_removal() {
        let mut target = PartitionTarget::new([0, 3, 4]);
        target.leaving = [1, 2].into();
        target.removal_revisions = [(1, 5), (2, 5)].into();
        let mut record = MembershipRecord::new(1, 0, VoterSet::new([0]));
        assert!(!has_quorum(&target, &record, "u--ee"));
        record.config_revision = 5;
        assert!(has_quorum(&target, &record, "u--ee"));
    }

    #[test]
    fn p3_survivor_of_a_recovery_needs_the_lost_replicas_after_its_first_election() {
        let mut target = PartitionTarget::new(0..3);
        target.is_recovered = true;
        let mut record = MembershipRecord::new(1, 0, VoterSet::new([0]));
        assert!(has_quorum(&target, &record, "u--"));
        record.config_revision = 1;
        assert!(!has_quorum(&target, &record, "u--"));
        record.learners = [1, 2].into();
        assert!(!has_quorum(&target, &record, "u--"));
        assert!(has_quorum(&target, &record, "uee"));
        assert!(has_quorum(&target, &record, "v--"));
    }
}
