//! Values that were read at a block's read version, which may be below its base.
//!
//! P2 requires base values. The fields here are private, so a prefetched value leaves this module
//! only if the plan shows it unchanged, towards the serial executor, or with the changes applied.

use std::{hint::select_unpredictable, iter::zip};

use kiroa_planner::AccessMarks;
use kiroa_types::{Cells, ValueList};

use super::{
    bitmap::{has_bit, insert_bit},
    datum::Datum,
    slice::ReadLayout,
};

/// The prefetched values of one slice of a chain. Absent values, counters and unread keys alternate
/// unpredictably, so no branch tells them apart.
pub(super) struct PrefetchedValues<'a> {
    /// By key index; 0 for another kind of value, and for a key that is only credited.
    counters: Vec<u64>,
    /// A bit for each key, which is set if its value is neither absent nor a counter.
    is_other: Vec<u64>,
    /// Those values with their keys, in ascending order.
    other_values: Vec<(u32, &'a [u8])>,
}

impl<'a> PrefetchedValues<'a> {
    /// Returns `None` if `lists` do not answer the reads of `layout`.
    pub(super) fn new(layout: &ReadLayout, lists: &'a [ValueList]) -> Option<Self> {
        let value_count = layout.is_answered_by(lists).then(|| layout.count_keys())?;
        // The last element stands for every key that is not read.
        let (mut counters, mut others) = (Vec::with_capacity(value_count + 1), Vec::new());
        for list in lists {
            list.append_counters(&mut counters, &mut others);
        }
        counters.push(0);
        let value_indexes = layout.value_indexes();
        let get_counter = |&index: &u32| counters[value_count.min(index as usize)];
        let mut values = Self {
            counters: value_indexes.iter().map(get_counter).collect(),
            is_other: vec![0; value_indexes.len().div_ceil(64)],
            other_values: Vec::with_capacity(others.len()),
        };
        let mut is_other = vec![false; value_count + 1];
        others.iter().for_each(|&(index, _)| is_other[index] = true);
        for (key, &index) in zip(0.., value_indexes) {
            if is_other[value_count.min(index as usize)] {
                let position = others.partition_point(|other| other.0 < index as usize);
                values.other_values.push((key, others[position].1));
                insert_bit(&mut values.is_other, key);
            }
        }
        Some(values)
    }

    /// Returns one cell for each element of `key_marks`, with a value only if it is not stale.
    pub(super) fn load_unchanged(&self, key_marks: &[AccessMarks]) -> Cells {
        let get_counter = |(marks, &counter): (&AccessMarks, &u64)| {
            select_unpredictable(marks.is_stale(), 0, counter)
        };
        let mut cells = Cells::from_counters(zip(key_marks, &self.counters).map(get_counter));
        for &(key, value) in &self.other_values {
            if !key_marks[key as usize].is_stale() {
                cells.load_value(key as usize, value);
            }
        }
        cells
    }

    /// Returns whether `key`, which the slice must observe, is absent.
    #[inline]
    pub(super) fn is_absent(&self, key: usize) -> bool {
        (self.counters[key] == 0) & !has_bit(&self.is_other, key as u32)
    }

    /// Returns the value of `key`, which the slice must observe, for a request.
    #[inline]
    pub(super) fn get_value(&self, key: usize) -> Prefetched<'a> {
        if !has_bit(&self.is_other, key as u32) {
            return Prefetched(Datum::Counter(self.counters[key]));
        }
        let position = (self.other_values).partition_point(|other| (other.0 as usize) < key);
        Prefetched(Datum::Bytes(self.other_values[position].1))
    }
}

/// A prefetched value in a request.
#[derive(Clone, Copy)]
pub(super) struct Prefetched<'a>(Datum<'a>);

impl<'a> Prefetched<'a> {
    #[inline(always)]
    pub(super) fn append_to(self, request: &mut Vec<u8>) {
        self.0.append_to(request);
    }

    /// Removes a value from the front of `rest`.
    #[inline(always)]
    pub(super) fn take(rest: &mut &'a [u8]) -> Option<Self> {
        Datum::take(rest).map(Self)
    }

    /// Returns the base value, given the net change of the blocks between the read version and the
    /// base. For a cell that is not stale the plan shows that there is none.
    #[inline(always)]
    pub(super) fn apply_change(self, change: Datum<'a>) -> Datum<'a> {
        match change {
            Datum::Credit(amount) => self.0.add_credit(amount),
            value => value,
        }
    }
}
