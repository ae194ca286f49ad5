//! Multiscalar multiplication of several groups at once, by a variant of Pippenger's method.
//!
//! A *task* is one window of one group, and each lane runs one task. The lane links its terms into
//! one list for each digit magnitude, then adds them to a single running sum from the largest
//! magnitude down, and saves the sum at the end of each list. The saved sums total the window's
//! result. Buckets are never gathered or scattered, and each costs one addition instead of two.

use std::ops::Range;

use super::{
    digits::{BiasedScalar, DigitCodec, SCALAR_BITS},
    field::Field,
    point::{Addend, Point},
    vector::MAX_LANE_COUNT,
};
use crate::{kernel::MAX_BATCH_SIZE, weights::WEIGHT_BITS};

const MAX_WINDOW_BITS: u32 = 9;
const MAX_LIST_COUNT: usize = (1 << (MAX_WINDOW_BITS - 1)) + 1;
/// The cost of adding a saved sum, in tenths of the cost of adding a term.
const SAVED_SUM_COST: usize = 17;

/// A term's index times 2, plus 1 if its digit is negative.
type Link = u16;
const END_OF_LIST: Link = Link::MAX;
const _: () = assert!(4 * MAX_BATCH_SIZE < END_OF_LIST as usize);

/// The terms of a batch. Signature `index` has term `2 * index`, its public key with a full scalar,
/// and term `2 * index + 1`, its commitment with a weight.
pub(super) struct Terms<F: Field> {
    pub(super) points: Vec<F::AddendRow>,
    pub(super) scalars: Vec<[u64; 4]>,
}

/// The lists of one task.
#[derive(Clone)]
struct TermLists {
    /// The first link for each magnitude.
    heads: [Link; MAX_LIST_COUNT],
    /// The link that follows each term.
    successors: Vec<Link>,
}

impl TermLists {
    /// Links every `stride`-th of `terms` by its digit in `window`.
    fn link_terms(
        &mut self,
        codec: DigitCodec,
        scalars: &[BiasedScalar],
        terms: Range<usize>,
        stride: usize,
        window: usize,
    ) {
        self.heads[..=codec.get_max_magnitude()].fill(END_OF_LIST);
        let entries = scalars[terms.clone()]
            .iter()
            .zip(&mut self.successors[terms.clone()])
            .zip(terms);
        for ((scalar, successor), term) in entries.step_by(stride) {
            let digit = codec.get_digit(scalar, window);
            let link = (2 * term) as Link | Link::from(digit < 0);
            *successor = std::mem::replace(&mut self.heads[digit.unsigned_abs() as usize], link);
        }
    }
}

/// Returns the window width with the fewest additions for a group of `signature_count`.
fn choose_window_bits(signature_count: usize) -> u32 {
    let estimate_cost = |window_bits: &u32| {
        let codec = DigitCodec::new(*window_bits);
        let window_count = codec.count_windows(SCALAR_BITS);
        10 * signature_count * (window_count + codec.count_windows(WEIGHT_BITS))
            + SAVED_SUM_COST * window_count * codec.get_max_magnitude()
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
            // A finished or unused lane keeps adding term 0, and its sum is no longer saved.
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

/// Returns the results of the tasks from `first_task` on; `results` has one task in each lane.
#[inline(always)]
fn load_results<F: Field>(results: &[Point<F>], first_task: usize) -> Point<F> {
    let low = &results[first_task / F::LANE_COUNT];
    let high = results.get(first_task / F::LANE_COUNT + 1).unwrap_or(low);
    Point::extract_lanes(low, high, first_task % F::LANE_COUNT)
}

/// Returns the sum of the terms of each of `groups`, one group in each lane. `groups` are
/// ranges of signatures, of about equal size, and there is at least one.
#[inline(always)]
pub(super) fn sum_groups<F: Field>(terms: &Terms<F>, groups: &[Range<usize>]) -> Vec<Point<F>> {
    let window_bits =
        choose_window_bits(groups.iter().map(Range::len).sum::<usize>() / groups.len());
    let codec = DigitCodec::new(window_bits);
    let mut scalars = vec![[0; 40]; terms.scalars.len()];
    for term in groups
        .iter()
        .flat_map(|group| 2 * group.start..2 * group.end)
    {
        scalars[term] = codec.add_bias(&terms.scalars[term]);
    }
    let window_count = codec.count_windows(SCALAR_BITS);
    let task_count = window_count * groups.len();
    let mut lists = vec![
        TermLists {
            heads: [END_OF_LIST; MAX_LIST_COUNT],
            successors: vec![END_OF_LIST; scalars.len()]
        };
        F::LANE_COUNT
    ];
    let mut saved_sums = vec![Point::<F>::identity(); codec.get_max_magnitude()];
    let mut results = Vec::with_capacity(task_count.div_ceil(F::LANE_COUNT));
    for first_task in (0..task_count).step_by(F::LANE_COUNT) {
        let lists = &mut lists[..(task_count - first_task).min(F::LANE_COUNT)];
        for (task, lists) in (first_task..).zip(lists.iter_mut()) {
            let (window, group) = (task / groups.len(), &groups[task % groups.len()]);
            // The weights have no digit in the upper windows.
            let stride = if window < codec.count_windows(WEIGHT_BITS) {
                1
            } else {
                2
            };
            lists.link_terms(
                codec,
                &scalars,
                2 * group.start..2 * group.end,
                stride,
                window,
            );
        }
        results.push(run_tasks(&terms.points, lists, &mut saved_sums));
    }
    let mut sums = Vec::with_capacity(groups.len().div_ceil(F::LANE_COUNT));
    for first_group in (0..groups.len()).step_by(F::LANE_COUNT) {
        let get_first_task = |window: usize| window * groups.len() + first_group;
        let mut sum = load_results(&results, get_first_task(window_count - 1));
        for window in (0..window_count - 1).rev() {
            sum.multiply_by_power_of_two(window_bits);
            sum.add(&load_results(&results, get_first_task(window)));
        }
        sums.push(sum);
    }
    sums
}
