//! The window of one partition of the classes.
//!
//! Every summary entry in the window links to the previous entry that modifies its class. An
//! entry's *position* counts from 1 at the start of the window.

use std::collections::VecDeque;

use crate::{
    AccessMarks, WindowQueue,
    summary::{MODIFIES, OBSERVES, get_fingerprint},
    window_index::WindowIndex,
};

/// The number of entries by which loads run ahead.
const PREFETCH_DISTANCE: usize = 24;
/// A *link* is the distance to the previous modifying entry of the class, above the marks. The
/// distance is the entry's own position if the window has no such entry.
const DISTANCE_SHIFT: u32 = 2;
const STALE: u32 = AccessMarks::STALE as u32;
/// If a link has this mark, so do the links in the window that it leads to.
const SHARED: u32 = AccessMarks::SHARED as u32;

/// What one block of the window added.
struct BlockSize {
    entry_count: usize,
    /// The number of classes that it modifies.
    class_count: usize,
}

#[derive(Default)]
pub(crate) struct ClassPartition {
    index: WindowIndex,
    /// The blocks of the last linked block's window, sealed or not.
    window: VecDeque<BlockSize>,
    /// One for each entry of the unsealed blocks.
    links: WindowQueue<u32>,
}

impl ClassPartition {
    /// Adds a block whose window has `depth` earlier blocks, which must be unsealed. Overwrites its
    /// `entries` and the working memory `producers`.
    pub(crate) fn link_block(
        &mut self,
        depth: usize,
        entries: &mut [u32],
        producers: &mut Vec<u32>,
    ) {
        let expired_blocks = self.window.drain(..self.window.len() - depth);
        let expired_count = expired_blocks.map(|block| block.entry_count).sum();
        let earlier_count: usize = self.window.iter().map(|block| block.entry_count).sum();
        let tag_count = self.window.iter().map(|it| it.class_count).sum::<usize>()
            + entries
                .iter()
                .filter(|&entry| entry & MODIFIES != 0)
                .count();
        let mut index = self.index.advance_window(expired_count, tag_count);
        for &entry in entries.iter().take(PREFETCH_DISTANCE) {
            index.prefetch_tag(get_fingerprint(entry));
        }
        producers.resize(entries.len(), 0);
        let (mut producer_count, mut class_count, block_start) = (0, 0, earlier_count as u32);
        for offset in 0..entries.len() {
            if let Some(&later) = entries.get(offset + PREFETCH_DISTANCE) {
                index.prefetch_tag(get_fingerprint(later));
            }
            let (entry, position) = (entries[offset], block_start + offset as u32 + 1);
            let stored = position * u32::from(entry & MODIFIES != 0);
            let previous = index.replace_position(get_fingerprint(entry), stored);
            class_count += usize::from((stored != 0) & (previous <= block_start));
            let is_stale = u32::from(previous != 0);
            let is_consumer = is_stale * (entry & OBSERVES);
            entries[offset] = (position - previous) << DISTANCE_SHIFT
                | (STALE * is_stale)
                | (SHARED * is_consumer);
            // The store is unconditional, because a branch would be unpredictable.
            producers[producer_count] = previous;
            producer_count += is_consumer as usize;
        }
        producers.truncate(producer_count);
        self.window.push_back(BlockSize {
            entry_count: entries.len(),
            class_count,
        });
        let window_start = self.links.count_items() - earlier_count;
        self.links.push_items(entries);
        self.mark_producers(window_start, producers);
    }

    /// Shares the `producers` and all that they link to, one link at a time, so that the cache
    /// misses of different lists overlap. Position 1 is at `window_start` in the links.
    fn mark_producers(&mut self, window_start: usize, producers: &mut Vec<u32>) {
        while !producers.is_empty() {
            let mut count = 0;
            for index in 0..producers.len() {
                if let Some(&later) = producers.get(index + PREFETCH_DISTANCE) {
                    self.links.prefetch_item(window_start + later as usize - 1);
                }
                let position = producers[index];
                let link = &mut self.links[window_start + position as usize - 1];
                let previous = position.saturating_sub(*link >> DISTANCE_SHIFT);
                producers[count] = previous;
                count += usize::from((*link & SHARED == 0) & (previous != 0));
                *link |= SHARED;
            }
            producers.truncate(count);
        }
    }

    /// Moves the links of the first `entry_count` unsealed entries to `links`. Their low bits are
    /// the [`AccessMarks`].
    pub(crate) fn seal_entries(&mut self, entry_count: usize, links: &mut Vec<u32>) {
        links.clear();
        for part in self.links.get_first(entry_count) {
            links.extend_from_slice(part);
        }
        self.links.remove_first(entry_count);
    }
}
