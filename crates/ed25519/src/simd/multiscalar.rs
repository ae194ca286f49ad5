//! Multiscalar multiplication of several groups at once, by a variant of Pippenger's method.
//!
//! A *task* is one window of one group, and each lane runs one task. The lane links its terms into
//! one list for each digit magnitude, then adds them to a single running sum from the largest
//! magnitude down, and saves the sum at the end of each list. The saved sums total the window's
//! result. Buckets are never gathered or scattered, and each costs one addition instead of two.

use std::cmp::Reverse;

use super::{
    digits::{BiasedScalar, DigitCodec, SCALAR_BITS},
    field::Field,
    point::{Addend, Point},
    terms::{GroupTerms, Term},
    vector::MAX_LANE_COUNT,
};
use crate::kernel::MAX_BATCH_SIZE;

const MAX_WINDOW_BITS: u32 = 9;
const MAX_LIST_COUNT: usize = (1 << (MAX_WINDOW_BITS - 1)) + 1;
/// The cost of adding a saved sum, in tenths of the cost of adding a term.
const SAVED_SUM_COST: usize = 17;

/// A term's point times 2, plus 1 if its digit is negative.
type Link = u16;
const END_OF_LIST: Link = Link::MAX;
const _: () = assert!(4 * MAX_BATCH_SIZE < END_OF_LIST as usize);

/// The lists of one task.
#[derive(Clone)]
struct TermLists {
    /// The first link for each magnitude.
    heads: [Link; MAX_LIST_COUNT],
    /// The link that follows each point.
    successors: Vec<Link>,
}

impl TermLists {
    /// Links `terms` by their digits in `window`.
    fn link_terms(&mut self, codec: DigitCodec, terms: &[Term<BiasedScalar>], window: usize) {
        self.heads[..=codec.get_max_magnitude()].fill(END_OF_LIST);
        let successors = &mut self.successors[..];
        for term in terms {
            let digit = codec.get_digit(&term.scalar, window);
            let link = (2 * term.point) | Link::from(digit < 0);
            let head = &mut self.heads[digit.unsigned_abs() as usize];
            successors[usize::from(term.point)] = std::mem::replace(head, link);
        }
    }
}

/// Returns the window width with the fewest additions for `groups`.
fn choose_window_bits(groups: &[GroupTerms], weight_bits: u32) -> u32 {
    let estimate_cost = |window_bits: &u32| -> usize {
        let codec = DigitCodec::new(*window_bits);
        let saved_sums_cost = SAVED_SUM_COST * codec.get_max_magnitude();
        let estimate_group_cost = |group: &GroupTerms| {
            (10 * group.keys.len() + saved_sums_cost) * codec.count_windows(SCALAR_BITS)
                + 10 * group.commitments.len() * codec.count_windows(weight_bits)
        };
        groups.iter().map(estimate_group_cost).sum()
    };
    (3..=MAX_WINDOW_BITS)
        .min_by_key(estimate_cost)
        .unwrap_or(MAX_WINDOW_BITS)
}

/// Runs at most one task in each lane. `saved_sums` has one entry for each nonzero magnitude.
fn run_tasks<F: Field>(
    points: &[F::AddendRow],
    tasks: &[TermLists],
    saved_sums: &mut [Point<F>],
) -> Point<F> {
    F::call_with_features(
        #[inline(always)]
        || {
            // A finished or unused lane keeps adding point 0, and its sum is no longer saved.
            let (mut links, mut magnitudes) =
                ([0; MAX_LANE_COUNT], [saved_sums.len(); MAX_LANE_COUNT]);
            let (mut active_mask, mut ended_mask) = (0u8, 0u8);
            for (lane, task) in tasks.iter().enumerate() {
                links[lane] = task.heads[saved_sums.len()];
                active_mask |= 1 << lane;
                ended_mask |= u8::from(links[lane] == END_OF_LIST) << lane;
            }
            let mut sum = Point::identity();
            loop {
                while ended_mask != 0 {
                    let lane = ended_mask.trailing_zeros() as usize % F::LANE_COUNT;
                    magnitudes[lane] -= 1;
                    saved_sums[magnitudes[lane]].copy_lane(lane, &sum);
                    let is_finished = magnitudes[lane] == 0;
                    links[lane] = if is_finished {
                        0
                    } else {
                        tasks[lane].heads[magnitudes[lane]]
                    };
                    active_mask &= !(u8::from(is_finished) << lane);
                    ended_mask &= !(u8::from(links[lane] != END_OF_LIST) << lane);
                }
                if active_mask == 0 {
                    break;
                }
                let addend = Addend::from_rows(|lane| &points[usize::from(links[lane] / 2)]);
                let mut negative_mask = 0;
                for (lane, task) in tasks.iter().enumerate().take(F::LANE_COUNT) {
                    negative_mask |= (links[lane] as u8 & 1) << lane;
                    let is_active = active_mask >> lane & 1 == 1;
                    links[lane] = if is_active {
                        task.successors[usize::from(links[lane] / 2)]
                    } else {
                        0
                    };
                    ended_mask |= u8::from(links[lane] == END_OF_LIST) << lane;
                }
                sum.add_affine(&addend, negative_mask);
            }
            let mut total = saved_sums[0];
            for saved_sum in &saved_sums[1..] {
                total.add(saved_sum);
            }
            total
        },
    )
}

/// Returns the sum of each of `groups`, one group in each lane. There is at least
/// one. The scalars of their commitments have at most `weight_bits`.
#[inline(always)]
pub(super) fn sum_groups<F: Field>(
    points: &[F::AddendRow],
    groups: &[GroupTerms],
    weight_bits: u32,
) -> Vec<Point<F>> {
    let window_bits = choose_window_bits(groups, weight_bits);
    let codec = DigitCodec::new(window_bits);
    let bias_term = |term: &Term| Term {
        point: term.point,
        scalar: codec.add_bias(&term.scalar),
    };
    let biased_terms: Vec<Vec<_>> = (groups.iter())
        .map(|group| {
            group
                .keys
                .iter()
                .chain(&group.commitments)
                .map(bias_term)
                .collect()
        })
        .collect();
    let window_count = codec.count_windows(SCALAR_BITS);
    let get_terms = |task: usize| {
        let (window, group) = (task / groups.len(), task % groups.len());
        match window < codec.count_windows(weight_bits) {
            true => &biased_terms[group][..],
            false => &biased_terms[group][..groups[group].keys.len()],
        }
    };
    // The lanes of a vector wait for the longest task, and groups differ in their distinct keys.
    let mut tasks = Vec::from_iter(0..window_count * groups.len());
    tasks.sort_by_cached_key(|&task| Reverse(get_terms(task).len()));
    let mut positions = vec![0; tasks.len()];
    for (position, &task) in tasks.iter().enumerate() {
        positions[task] = position;
    }
    let mut lists = vec![
        TermLists {
            heads: [END_OF_LIST; MAX_LIST_COUNT],
            successors: vec![END_OF_LIST; points.len()]
        };
        F::LANE_COUNT
    ];
    let mut saved_sums = vec![Point::<F>::identity(); codec.get_max_magnitude()];
    let mut results = Vec::with_capacity(tasks.len().div_ceil(F::LANE_COUNT));
    for tasks in tasks.chunks(F::LANE_COUNT) {
        let lists = &mut lists[..tasks.len()];
        for (&task, lists) in tasks.iter().zip(lists.iter_mut()) {
            lists.link_terms(codec, get_terms(task), task / groups.len());
        }
        results.push(run_tasks(points, lists, &mut saved_sums));
    }
    let mut sums = Vec::with_capacity(groups.len().div_ceil(F::LANE_COUNT));
    for first_group in (0..groups.len()).step_by(F::LANE_COUNT) {
        let get_task = |window: usize, lane: usize| {
            positions[window * groups.len() + (first_group + lane).min(groups.len() - 1)]
        };
        let mut sum = Point::gather_lanes(&results, |lane| get_task(window_count - 1, lane));
        for window in (0..window_count - 1).rev() {
            sum.multiply_by_power_of_two(window_bits);
            sum.add(&Point::gather_lanes(&results, |lane| {
                get_task(window, lane)
            }));
        }
        sums.push(sum);
    }
    sums
}
