//! Which answers form a quorum, and how far it depends on the fault model.

use kiroa_protocol::{ReplicaStatus, VotingStatus};
use kiroa_types::{MembershipRecord, VoterAnswer, VoterSet};

use super::{has_log, is_verified};

/// The least reliable kind of voter that a quorum needs. Every quorum is safe within the fault
/// model; this only decides how long a coordinator waits for evidence of a fault beyond it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum QuorumBasis {
    /// Every majority has one of its verified voters, so the number of faulty disks is irrelevant.
    Verified,
    /// It assumes that at most `tolerance` disks are old.
    Unverified,
    /// It assumes the same, although one of those disks is known to be lost.
    Empty,
}

/// Returns the basis if the statuses from `get_status` are a quorum of `record`.
pub(super) fn classify_quorum<'a>(
    record: &MembershipRecord,
    get_status: impl Fn(u16) -> Option<&'a ReplicaStatus>,
) -> Option<QuorumBasis> {
    // A loading replica does not know its promise yet.
    let get_status =
        |voter| get_status(voter).filter(|it| it.voting_status != VotingStatus::Loading);
    let mut basis = QuorumBasis::Verified;
    for set in record.list_sets() {
        basis = basis.max(classify_set_quorum(set, get_status)?);
    }
    Some(basis)
}

fn classify_set_quorum<'a>(
    set: &VoterSet,
    get_status: impl Fn(u16) -> Option<&'a ReplicaStatus>,
) -> Option<QuorumBasis> {
    let count_voters = |predicate: fn(&ReplicaStatus) -> bool| {
        let statuses = set.voters.iter().filter_map(|&voter| get_status(voter));
        statuses.filter(|status| predicate(status)).count()
    };
    let intersects_every_majority =
        |predicate| set.voters.len() - count_voters(predicate) < set.get_majority_size();
    if !set.has_quorum(|voter| classify_answer(get_status(voter))) {
        return None;
    }
    if intersects_every_majority(is_verified) {
        return Some(QuorumBasis::Verified);
    }
    if set.has_quorum(|voter| classify_answer(get_status(voter).filter(|it| has_log(it)))) {
        return Some(QuorumBasis::Unverified);
    }
    // More empty disks prove a fault beyond the model. Two voters have tolerance 0, but both have
    // every commit, so they survive one.
    let is_tolerated = count_voters(|it| !has_log(it)) <= set.tolerance.max(1).into();
    (is_tolerated && intersects_every_majority(has_log)).then_some(QuorumBasis::Empty)
}

fn classify_answer(status: Option<&ReplicaStatus>) -> VoterAnswer {
    match status {
        None => VoterAnswer::Silent,
        Some(status) if is_verified(status) => VoterAnswer::Verified,
        Some(status) => VoterAnswer::Unverified {
            min_tolerance: status.min_tolerance,
        },
    }
}

#[cfg(test)]
mod tests {
    use super::{QuorumBasis::*, *};
    use crate::test_support::parse_status;

    fn classify_answers(record: &MembershipRecord, answers: &str) -> Option<QuorumBasis> {
        let statuses = Vec::from_iter(answers.chars().map(parse_status));
        classify_quorum(record, |voter| statuses[usize::from(voter)].as_ref())
    }

    #[test]
    fn p3_basis_is_the_least_reliable_voter_that_the_quorum_needs() {
        for (answers, expected) in [
            ("vv-", Some(Verified)),
            ("vve", Some(Verified)),
            ("vu-", None),
            ("vul", None),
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
}
