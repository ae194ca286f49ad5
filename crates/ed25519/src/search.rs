//! Adaptive group testing. `journal/signature-verification.md` has the measurements.

use std::ops::Range;

/// Groups start at multiples of this many signatures: one SIMD vector.
pub(crate) const LANE_COUNT: usize = 8;
/// A failing group of at most this size is verified signature by signature.
const MAX_UNDIVIDED_SIZE: usize = 40;
/// The number of parts of a divided group.
const PART_COUNT: usize = 8;
/// Below this size, a group test costs more than it saves.
pub(crate) const MIN_GROUP_SIZE: usize = 2 * LANE_COUNT;

/// What the test of a group proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum GroupVerdict {
    Valid,
    /// The signature with this index in the batch is invalid, and the others are valid.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    OneInvalid(usize),
    /// At least one signature is invalid.
    Invalid,
}

/// Decoded signatures. Those that do not decode have weight 0 and do not affect a group.
pub(crate) trait Batch {
    /// Tests the weighted sum of the equations of each of `groups`.
    fn test_groups(&mut self, groups: &[Range<usize>]) -> Vec<GroupVerdict>;

    /// Clears the verdict of each signature in `range` whose own equation does not hold.
    fn test_signatures(&self, range: Range<usize>, verdicts: &mut [bool]);
}

/// Divides `range` into about equal, aligned parts of at most about `part_size`.
fn divide_range(range: Range<usize>, part_size: usize) -> impl Iterator<Item = Range<usize>> {
    let vector_count = range.len().div_ceil(LANE_COUNT);
    let part_count = range.len().div_ceil(part_size.max(MIN_GROUP_SIZE));
    let get_start = move |part: usize| {
        range
            .end
            .min(range.start + part * vector_count / part_count * LANE_COUNT)
    };
    (0..part_count).map(move |part| get_start(part)..get_start(part + 1))
}

/// Clears the verdict of every invalid signature, starting from groups of `group_size`.
pub(crate) fn find_invalid_signatures(
    batch: &mut dyn Batch,
    group_size: usize,
    verdicts: &mut [bool],
) {
    if group_size.min(verdicts.len()) < MIN_GROUP_SIZE {
        return batch.test_signatures(0..verdicts.len(), verdicts);
    }
    let mut groups: Vec<_> = divide_range(0..verdicts.len(), group_size).collect();
    while !groups.is_empty() {
        let results = batch.test_groups(&groups);
        let mut parts = Vec::new();
        for (group, result) in groups.into_iter().zip(results) {
            match result {
                GroupVerdict::Valid => {}
                GroupVerdict::OneInvalid(index) => verdicts[index] = false,
                GroupVerdict::Invalid if group.len() <= MAX_UNDIVIDED_SIZE => {
                    batch.test_signatures(group, verdicts)
                }
                GroupVerdict::Invalid => {
                    let part_size = group.len().div_ceil(PART_COUNT);
                    parts.extend(divide_range(group, part_size));
                }
            }
        }
        groups = parts;
    }
}
