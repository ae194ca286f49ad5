//! Which replicas should vote. The choice affects only availability.

use std::{cmp::Reverse, collections::BTreeMap};

use kiroa_types::{PartitionTarget, VoterSet};

/// What the leader can expect of a member, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Readiness {
    /// It has been silent for the demotion timeout, or another voter awaits its demotion.
    Silent,
    /// It has only just become silent, or is loading, copying a snapshot or awaiting its admission.
    Unavailable,
    /// It is an [empty voter](super::empty_voters) that every majority of its set needs.
    Empty,
    /// It has a log, and needs only its peers' blocks to become verified.
    Admitted,
    /// It is verified, but a commit that needed it would be late.
    Verified,
    /// It is verified and has the recently committed blocks, and gets the outputs of the later ones.
    CaughtUp,
}

/// Returns the set that should replace `current` on the way to `target`, if the change is possible
/// now and delays no commit. `members` has every voter and learner, and `locations` their zones.
pub(super) fn select_next_set(
    current: &VoterSet,
    target: &VoterSet,
    members: &BTreeMap<u16, Readiness>,
    locations: &PartitionTarget,
) -> Option<VoterSet> {
    let mut next = VoterSet {
        voters: select_voters(current, target, members, locations)
            .into_iter()
            .collect(),
        tolerance: target.tolerance,
    };
    if !next.is_valid() {
        next.tolerance = target.tolerance.min(current.tolerance);
    }
    // Silent voters stay as long as the tolerance needs them.
    for &voter in &current.voters {
        if !next.is_valid() {
            next.voters.insert(voter);
        }
    }
    // No block commits under a set that needs an empty voter, so a change can delay none.
    let is_empty = |index: u16| members[&index] == Readiness::Empty;
    let min_readiness = match current.voters.iter().copied().any(is_empty) {
        true => Readiness::Verified,
        false => Readiness::CaughtUp,
    };
    let is_prompt = |index: u16| members[&index] >= min_readiness;
    let can_leave = current.has_majority(|it| is_prompt(it) || is_empty(it));
    (next != *current && can_leave && next.has_majority(is_prompt)).then_some(next)
}

/// Returns the target of a leader whose `cluster.toml` is older than the record. It has the tolerance
/// of `current`, and only the record's own `members`, so it reverts no change of the operator.
pub(super) fn derive_target(current: &VoterSet, members: &BTreeMap<u16, Readiness>) -> VoterSet {
    let mut indexes = Vec::from_iter(members.keys().copied());
    indexes.sort_by_key(|it| {
        (
            members[it] == Readiness::Silent,
            !current.voters.contains(it),
            Reverse(members[it]),
        )
    });
    indexes.truncate((current.voters.len()).max(2 * usize::from(current.tolerance) + 1));
    VoterSet {
        voters: indexes.into_iter().collect(),
        tolerance: current.tolerance,
    }
}

fn select_voters(
    current: &VoterSet,
    target: &VoterSet,
    members: &BTreeMap<u16, Readiness>,
    locations: &PartitionTarget,
) -> Vec<u16> {
    let is_voter = |index: &u16| current.voters.contains(index);
    let is_eligible = |index: &u16| match is_voter(index) {
        true => members[index] > Readiness::Silent,
        false => members[index] >= Readiness::Verified,
    };
    let eligible = members.keys().copied().filter(is_eligible);
    let (mut voters, others): (Vec<_>, Vec<_>) =
        eligible.partition(|it| target.voters.contains(it));
    voters.sort_by_key(|index| !is_voter(index));
    // A leaving replica or a spare votes until one of the target can replace it. The one that a new
    // voter replaces is in its zone if there is one.
    while voters.len() < target.voters.len()
        && let Some(&other) = (others.iter().filter(|it| !voters.contains(it)))
            .min_by_key(|it| (!is_voter(it), locations.count_neighbors(**it, &voters)))
    {
        voters.push(other);
    }
    if voters.len() % 2 == 0 && voters.len() < target.voters.len() {
        // One more voter leaves the size of a majority unchanged, so it can only help, even before
        // it has caught up. Growth to an even size enlarges the majority and survives no further
        // failure, so it waits for another learner.
        let is_admitted = |index: &&u16| !is_voter(index) && members[index] == Readiness::Admitted;
        if let Some(&learner) = target.voters.iter().find(is_admitted) {
            voters.push(learner);
        } else if voters.len() > current.voters.len() {
            let position = voters.iter().rposition(|index| !is_voter(index));
            voters.remove(position.expect("a larger set has a new voter"));
        }
    }
    voters
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Parses `VOTERS/TOLERANCE`, with a digit for each voter.
    fn parse_set(text: &str) -> VoterSet {
        let (voters, tolerance) = text.split_once('/').unwrap();
        VoterSet {
            voters: voters.bytes().map(|it| (it - b'0').into()).collect(),
            tolerance: tolerance.parse().unwrap(),
        }
    }

    fn parse_readiness(initial: char) -> Readiness {
        match initial {
            's' => Readiness::Silent,
            'u' => Readiness::Unavailable,
            'a' => Readiness::Admitted,
            'v' => Readiness::Verified,
            _ => Readiness::CaughtUp,
        }
    }

    /// `members` has the initial of each replica's readiness.
    #[track_caller]
    fn assert_next_set(current: &str, target: &str, members: &str, expected: Option<&str>) {
        let members = (0..).zip(members.chars().map(parse_readiness)).collect();
        let next = select_next_set(
            &parse_set(current),
            &parse_set(target),
            &members,
            &PartitionTarget::new([]),
        );
        assert_eq!(next, expected.map(parse_set));
    }

    #[test]
    fn silent_voter_is_demoted_if_the_tolerance_permits_it() {
        assert_next_set("012/1", "012/1", "ccs", Some("01/1"));
        assert_next_set("012/1", "012/1", "ccu", None);
        assert_next_set("012/1", "012/1", "cas", None);
        assert_next_set("01234/2", "01234/2", "cccss", Some("0123/2"));
        assert_next_set("0123/2", "01234/2", "cccss", None);
        assert_next_set("0123/2", "01234/2", "cccsc", Some("0124/2"));
    }

    #[test]
    fn demoted_replica_is_promoted_at_its_admission() {
        assert_next_set("01/1", "012/1", "ccu", None);
        assert_next_set("01/1", "012/1", "cca", Some("012/1"));
        // A fourth voter enlarges the majority.
        assert_next_set("012/1", "0123/1", "ccca", None);
        assert_next_set("012/1", "0123/1", "cccv", Some("0123/1"));
    }

    #[test]
    fn growth_waits_for_an_odd_size_and_a_majority_that_has_caught_up() {
        assert_next_set("0/0", "012/1", "ccu", None);
        assert_next_set("0/0", "012/1", "cvv", None);
        assert_next_set("0/0", "012/1", "ccv", Some("012/1"));
        assert_next_set("012/1", "01234/2", "ccccu", None);
        assert_next_set("012/1", "01234/2", "ccscu", Some("013/1"));
    }

    #[test]
    fn leaving_voter_stays_until_the_target_can_replace_it() {
        assert_next_set("012/1", "013/1", "cccs", None);
        assert_next_set("012/1", "013/1", "cccv", Some("013/1"));
        assert_next_set("012/1", "013/1", "cscc", Some("023/1"));
        assert_next_set("0/0", "1/0", "cv", None);
        assert_next_set("0/0", "1/0", "cc", Some("1/0"));
        assert_next_set("012/1", "0/0", "ccc", Some("0/0"));
    }

    #[test]
    fn p3_every_selected_set_is_valid_and_the_selection_converges() {
        let sets = [
            "0/0", "01/0", "01/1", "012/1", "234/1", "0123/1", "0123/2", "01234/2",
        ];
        let sets = sets.map(parse_set);
        let levels = Vec::from_iter("suavc".chars().map(parse_readiness));
        for combination in 0..5_usize.pow(5) {
            let get_readiness = |index: u16| levels[combination / 5_usize.pow(index.into()) % 5];
            let members = (0..5).map(|index| (index, get_readiness(index))).collect();
            for (first, target) in sets.iter().flat_map(|it| std::iter::repeat(it).zip(&sets)) {
                let select_next = |set: &VoterSet| {
                    select_next_set(set, target, &members, &PartitionTarget::new([]))
                };
                for (step, set) in
                    std::iter::successors(select_next(first), select_next).enumerate()
                {
                    assert!(step < 2, "{first:?} to {target:?} with {members:?}");
                    assert!(set.is_valid());
                    assert!([first.tolerance, target.tolerance].contains(&set.tolerance));
                }
            }
        }
    }
}
