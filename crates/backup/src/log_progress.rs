//! Which write sets of the log have passed a check, and which check is next.
//!
//! A checksum shows only that a write set is what the writer stored. Whether it is right shows when it
//! is applied to a base, so each is replayed once: up to the next base, or to the end of the log.

use std::{ops::RangeInclusive, time::SystemTime};

use serde::{Deserialize, Serialize};

use crate::{base::BaseIndex, catalog::Catalog};

/// A check that brings `base` to `height`.
#[derive(Clone)]
pub(crate) struct Replay {
    pub(crate) base: BaseIndex,
    pub(crate) height: u64,
    /// Whether `height` is the end of the log, so that later blocks need the same replay again.
    pub(crate) is_log_end: bool,
}

impl Replay {
    /// Returns the heights between which it applies or reverts every change.
    pub(crate) fn get_heights(&self) -> RangeInclusive<u64> {
        let base_height = self.base.find_highest_height();
        base_height.min(self.height)..=base_height.max(self.height)
    }
}

/// Lists the replays that cover the log of every restorable height, in ascending order.
pub(crate) fn list_replays(catalog: &Catalog) -> Vec<Replay> {
    let (spans, mut replays) = (catalog.list_spans(), Vec::new());
    for span in &spans {
        let bases = Vec::from_iter(catalog.iter_bases(span));
        let next_heights = bases.iter().skip(1).map(|it| it.find_highest_height());
        let forward = bases.iter().zip(next_heights.chain([*span.end()]));
        let backward = bases.first().map(|base| (base, *span.start()));
        replays.extend(backward.into_iter().chain(forward).map(|(&base, height)| {
            let is_log_end = Some(span) == spans.last()
                && height == *span.end()
                && bases.last().is_some_and(|it| it.height == base.height);
            Replay {
                base: base.clone(),
                height,
                is_log_end,
            }
        }));
    }
    replays
}

/// Part of the second chunk of the head. An older release ignores it, and its next head drops it.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LogProgress {
    /// Ascending and disjoint. Each write set between two heights of one range has passed a check.
    checked_heights: Vec<RangeInclusive<u64>>,
    /// When the last replay of the log's end finished, and how many bytes it read.
    pub(crate) last_replay: Option<(SystemTime, u64)>,
}

impl LogProgress {
    /// Returns whether every write set between two of `heights` has passed a check.
    pub(crate) fn contains_heights(&self, heights: &RangeInclusive<u64>) -> bool {
        let (start, end) = (heights.start(), heights.end());
        start >= end
            || (self.checked_heights.iter()).any(|it| it.start() <= start && end <= it.end())
    }

    pub(crate) fn insert_heights(&mut self, heights: RangeInclusive<u64>) {
        let (mut start, mut end) = heights.into_inner();
        self.checked_heights.retain(|it| {
            let is_disjoint = *it.end() < start || end < *it.start();
            if !is_disjoint {
                (start, end) = (start.min(*it.start()), end.max(*it.end()));
            }
            is_disjoint
        });
        let index = self.checked_heights.partition_point(|it| *it.end() < start);
        self.checked_heights.insert(index, start..=end);
    }

    /// Makes the write sets above `height` need another check.
    pub(crate) fn remove_heights_above(&mut self, height: u64) {
        self.checked_heights.retain_mut(|it| {
            *it = *it.start()..=height.min(*it.end());
            *it.start() < height
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::tests::create_catalog;

    #[test]
    fn replays_cover_every_span_with_a_base_from_its_start_to_its_end() {
        let catalog = create_catalog(
            &[(2, 12), (13, 20), (30, 50)],
            &[(5, 6), (9, 10), (30, 30), (40, 44)],
        );
        let replays = list_replays(&catalog).into_iter();
        let replays = replays.map(|it| (it.base.height, it.get_heights(), it.is_log_end));
        let expected = [
            (5, 2..=6, false),
            (5, 6..=10, false),
            (9, 10..=12, false),
            (30, 30..=30, false),
            (30, 30..=44, false),
            (40, 44..=50, true),
        ];
        assert_eq!(Vec::from_iter(replays), expected);
    }

    #[test]
    fn ranges_merge_only_if_they_share_a_height() {
        let mut progress = LogProgress::default();
        for heights in [11..=20, 2..=6, 30..=40, 6..=10] {
            progress.insert_heights(heights);
        }
        assert_eq!(progress.checked_heights, [2..=10, 11..=20, 30..=40]);
        assert!(progress.contains_heights(&(3..=10)) && !progress.contains_heights(&(10..=11)));
        progress.remove_heights_above(15);
        assert_eq!(progress.checked_heights, [2..=10, 11..=15]);
    }
}
