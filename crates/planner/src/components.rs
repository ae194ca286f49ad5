//! Conflict components of the last round and their placement on slices.

use std::cmp::Reverse;

/// A slice may exceed twice the mean load by this many transactions, which execute in less time
/// than a relocation takes.
const LOAD_SLACK_TRANSACTIONS: usize = 512;

/// A union-find forest over the last round's transactions, called members, in block order.
#[derive(Default)]
pub(crate) struct Components {
    /// A parent never has a higher index than its child.
    parents: Vec<u32>,
    home_slices: Vec<u8>,
}

/// The size of a component and the slice that holds most of it.
#[derive(Clone, Copy, Default)]
struct Tally {
    size: u32,
    run_slice: u8,
    run_length: u32,
    best_slice: u8,
    best_length: u32,
}

impl Tally {
    fn add_member(&mut self, slice: u8) {
        self.size += 1;
        self.run_length = self.run_length * u32::from(self.run_slice == slice) + 1;
        self.run_slice = slice;
        if self.run_length > self.best_length {
            (self.best_slice, self.best_length) = (slice, self.run_length);
        }
    }
}

impl Components {
    /// Adds a component of one transaction and returns its member index.
    pub(crate) fn add_member(&mut self, home_slice: u8) -> u32 {
        let member = self.parents.len() as u32;
        self.parents.push(member);
        self.home_slices.push(home_slice);
        member
    }

    #[inline]
    fn find_root(&mut self, mut member: u32) -> u32 {
        loop {
            let parent = self.parents[member as usize];
            let grandparent = self.parents[parent as usize];
            if parent == grandparent {
                return parent;
            }
            self.parents[member as usize] = grandparent;
            member = grandparent;
        }
    }

    /// Joins the components of two members.
    #[inline]
    pub(crate) fn merge_members(&mut self, left: u32, right: u32) {
        let (left, right) = (self.find_root(left), self.find_root(right));
        self.parents[left.max(right) as usize] = left.min(right);
    }

    /// Returns the executing slice of each member. A component goes to the slice that holds most
    /// of it unless that slice is overloaded; a single transaction never moves.
    pub(crate) fn place_members(self, slice_count: usize) -> Vec<u8> {
        // Each parent index is replaced by a component index, parents first.
        let (mut component_indexes, mut tallies) = (self.parents, Vec::<Tally>::new());
        for (member, &slice) in self.home_slices.iter().enumerate() {
            let parent = component_indexes[member] as usize;
            component_indexes[member] = if parent == member {
                tallies.push(Tally::default());
                tallies.len() as u32 - 1
            } else {
                component_indexes[parent]
            };
            tallies[component_indexes[member] as usize].add_member(slice);
        }
        let mean_load = component_indexes.len() / slice_count.max(1);
        let mut movable: Vec<_> = tallies.iter_mut().filter(|tally| tally.size > 1).collect();
        movable.sort_by_key(|tally| Reverse(tally.size));
        let (mut loads, mut spare_slice) = (vec![0; slice_count], 0);
        for tally in movable {
            let (load, size) = (loads[usize::from(tally.best_slice)], tally.size as usize);
            if load > 0 && load + size > 2 * mean_load + LOAD_SLACK_TRANSACTIONS {
                // Loads only grow, and at least one is not above the mean.
                while loads[spare_slice] > mean_load {
                    spare_slice += 1;
                }
                tally.best_slice = spare_slice as u8;
            }
            loads[usize::from(tally.best_slice)] += size;
        }
        component_indexes
            .iter()
            .map(|&index| tallies[index as usize].best_slice)
            .collect()
    }
}
