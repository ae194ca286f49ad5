//! The working state of keys during execution.

use crate::{Value, prefetch_line};

/// Flag of a value that is neither a counter nor absent.
const IS_OTHER: u32 = 1;
/// Flag of a value that replaces the base value.
const IS_WRITTEN: u32 = 2;

/// The state of one key. A counter is stored inline, so that the cells of a block fit the cache.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
struct Cell {
    /// A little-endian counter or, with [`IS_OTHER`], an index of `other_values`.
    word: [u8; 8],
    /// The sum of the credits that apply on top of the value.
    credit: u64,
    flags: u32,
}

impl Cell {
    /// Returns an unchanged cell with the value `bytes`, or `None` if they exceed the size limit.
    #[inline(always)]
    fn new(bytes: &[u8], other_values: &mut Vec<Value>) -> Option<Self> {
        let (word, flags) = match bytes.try_into() {
            Ok(counter) => (counter, 0),
            Err(_) if bytes.is_empty() => ([0; 8], 0),
            Err(_) => (
                push_other_value(other_values, bytes)?.to_le_bytes(),
                IS_OTHER,
            ),
        };
        Some(Self {
            word,
            credit: 0,
            flags,
        })
    }

    #[inline(always)]
    fn resolve_counter(&self) -> Option<u64> {
        (self.flags & IS_OTHER == 0)
            .then(|| u64::from_le_bytes(self.word).wrapping_add(self.credit))
    }

    #[inline(always)]
    fn resolve_value(&self, other_values: &[Value]) -> Value {
        match self.resolve_counter() {
            Some(counter) => Value::from_counter(counter),
            None => *self.get_other_value(other_values),
        }
    }

    #[inline(always)]
    fn get_other_value<'a>(&self, other_values: &'a [Value]) -> &'a Value {
        &other_values[u64::from_le_bytes(self.word) as usize]
    }
}

fn push_other_value(other_values: &mut Vec<Value>, bytes: &[u8]) -> Option<u64> {
    other_values.push(Value::new(bytes)?);
    Some(other_values.len() as u64 - 1)
}

/// The earlier state of a cell. It repeats the fields because a whole [`Cell`] is copied with
/// vector loads, which stall behind the narrower stores that just changed it.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
struct SavedCell {
    word: [u8; 8],
    index: u32,
    flags: u32,
    credit: u64,
}

/// The difference between a cell and its base value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CellChange<'a> {
    /// The last written value, if any.
    pub value: Option<&'a [u8]>,
    /// The sum of the later credits.
    pub credit: u64,
}

/// A value and its pending credits for each of a list of keys. An index must be below the count.
#[derive(Clone, Debug, Default)]
pub struct Cells {
    cells: Vec<Cell>,
    /// Values that are not counters. A write appends, so that the undo log can restore a cell.
    other_values: Vec<Value>,
    /// The previous state of each cell that the current transaction has modified.
    undo_log: Vec<SavedCell>,
}

impl Cells {
    /// Creates one unchanged cell for each of `counters`.
    #[inline]
    pub fn from_counters(counters: impl Iterator<Item = u64>) -> Self {
        let create_cell = |counter: u64| Cell {
            word: counter.to_le_bytes(),
            ..Cell::default()
        };
        Self {
            cells: counters.map(create_cell).collect(),
            ..Self::default()
        }
    }

    /// Reserves space for `added_count` more cells.
    pub fn reserve_cells(&mut self, added_count: usize) {
        self.cells.reserve(added_count);
    }

    /// Returns the number of cells.
    #[inline]
    pub fn count_cells(&self) -> usize {
        self.cells.len()
    }

    /// Appends absent values until there are at least `count` cells.
    #[inline]
    pub fn extend_to_count(&mut self, count: usize) {
        (self.cells).resize(count.max(self.cells.len()), Cell::default());
    }

    /// Removes the cells from index `count` on.
    pub fn truncate_cells(&mut self, count: usize) {
        self.cells.truncate(count);
    }

    /// Removes all cells and keeps the memory.
    pub fn remove_cells(&mut self) {
        self.cells.clear();
        self.other_values.clear();
    }

    /// Starts loading cell `index`, which need not exist, into the cache.
    #[inline(always)]
    pub fn prefetch_cell(&self, index: usize) {
        // A cell can span two cache lines.
        let start = self.cells.as_ptr().wrapping_add(index);
        prefetch_line(start);
        prefetch_line(start.wrapping_byte_add(std::mem::offset_of!(Cell, flags)));
    }

    /// Sets the value of cell `index` without marking it written, and keeps its credits. Returns
    /// `None` if `bytes` exceed the size limit.
    #[inline(always)]
    pub fn load_value(&mut self, index: usize, bytes: &[u8]) -> Option<()> {
        let Cell { word, flags, .. } = Cell::new(bytes, &mut self.other_values)?;
        let cell = &mut self.cells[index];
        (cell.word, cell.flags) = (word, cell.flags & IS_WRITTEN | flags);
        Some(())
    }

    /// Returns the counter in cell `index` with its credits, or `None` for another kind of value.
    #[inline]
    pub fn resolve_counter(&self, index: usize) -> Option<u64> {
        self.cells[index].resolve_counter()
    }

    /// Returns the value of cell `index` with its credits applied.
    #[inline]
    pub fn resolve_value(&self, index: usize) -> Value {
        self.cells[index].resolve_value(&self.other_values)
    }

    /// Returns whether a value has replaced the base value of cell `index`.
    #[inline]
    pub fn is_written(&self, index: usize) -> bool {
        self.cells[index].flags & IS_WRITTEN != 0
    }

    /// Returns the sum of the credits to cell `index` since its last write.
    #[inline]
    pub fn get_credit(&self, index: usize) -> u64 {
        self.cells[index].credit
    }

    /// Returns the change of cell `index`, or `None` if it is neither written nor credited.
    #[inline]
    pub fn get_change(&self, index: usize) -> Option<CellChange<'_>> {
        let (cell, is_written) = (&self.cells[index], self.is_written(index));
        let value = is_written.then(|| match cell.word {
            _ if cell.flags & IS_OTHER != 0 => cell.get_other_value(&self.other_values).as_bytes(),
            [0, 0, 0, 0, 0, 0, 0, 0] => &[],
            _ => &cell.word[..],
        });
        let credit = cell.credit;
        (is_written || credit != 0).then_some(CellChange { value, credit })
    }

    /// Marks cell `index` as neither written nor credited. Its value is unspecified afterwards.
    #[inline]
    pub fn discard_change(&mut self, index: usize) {
        let cell = &mut self.cells[index];
        (cell.flags, cell.credit) = (cell.flags & !IS_WRITTEN, 0);
    }

    /// Adds `change` to cell `index`; the cell's credits apply on top of a written value. Returns
    /// `None` if that value exceeds the size limit.
    #[inline(always)]
    pub fn merge_change(&mut self, index: usize, change: CellChange<'_>) -> Option<()> {
        if let Some(bytes) = change.value {
            self.load_value(index, bytes)?;
            self.cells[index].flags |= IS_WRITTEN;
        }
        let cell = &mut self.cells[index];
        cell.credit = cell.credit.wrapping_add(change.credit);
        Some(())
    }

    #[inline]
    pub(crate) fn begin_transaction(&mut self) -> CellTransaction<'_> {
        self.undo_log.clear();
        CellTransaction {
            cells: &mut self.cells,
            other_values: &mut self.other_values,
            undo_log: Some(&mut self.undo_log),
        }
    }
}

/// One transaction's revertible access to [`Cells`]. It borrows the cells as a slice, whose address
/// and length then stay in registers across writes.
#[derive(Debug)]
pub(crate) struct CellTransaction<'a> {
    cells: &'a mut [Cell],
    other_values: &'a mut Vec<Value>,
    /// `None` in the result of [`Self::take_snapshot`].
    undo_log: Option<&'a mut Vec<SavedCell>>,
}

/// The state of some cells.
pub(crate) struct CellSnapshot<const COUNT: usize>([u32; COUNT], [Cell; COUNT]);

impl CellTransaction<'_> {
    /// Returns the state of the cells with `indexes`, and access without an undo log.
    #[inline(always)]
    pub(crate) fn take_snapshot<const COUNT: usize>(
        &mut self,
        indexes: [u32; COUNT],
    ) -> (CellSnapshot<COUNT>, CellTransaction<'_>) {
        let mut snapshot = CellSnapshot(indexes, [Cell::default(); COUNT]);
        for (saved, index) in snapshot.1.iter_mut().zip(indexes) {
            *saved = self.cells[index as usize];
        }
        let transaction = CellTransaction {
            cells: self.cells,
            other_values: self.other_values,
            undo_log: None,
        };
        (snapshot, transaction)
    }

    #[inline(always)]
    pub(crate) fn restore_snapshot<const COUNT: usize>(&mut self, snapshot: CellSnapshot<COUNT>) {
        for (index, cell) in snapshot.0.into_iter().zip(snapshot.1) {
            self.cells[index as usize] = cell;
        }
    }

    #[inline(always)]
    pub(crate) fn resolve_counter(&self, index: u32) -> Option<u64> {
        self.cells[index as usize].resolve_counter()
    }

    #[inline(always)]
    pub(crate) fn resolve_value(&self, index: u32) -> Value {
        self.cells[index as usize].resolve_value(self.other_values)
    }

    /// Records the state of cell `index` in the undo log, and returns the cell.
    #[inline(always)]
    fn save_cell(&mut self, index: u32) -> &mut Cell {
        let cell = &mut self.cells[index as usize];
        let Cell {
            word,
            credit,
            flags,
        } = *cell;
        if let Some(undo_log) = &mut self.undo_log {
            undo_log.push(SavedCell {
                word,
                index,
                flags,
                credit,
            });
        }
        cell
    }

    /// Replaces the value and the credits, or returns `None` if `bytes` exceed the size limit.
    #[inline(always)]
    pub(crate) fn write_value(&mut self, index: u32, bytes: &[u8]) -> Option<()> {
        let cell = Cell::new(bytes, self.other_values)?;
        *self.save_cell(index) = Cell {
            flags: cell.flags | IS_WRITTEN,
            ..cell
        };
        Some(())
    }

    #[inline(always)]
    pub(crate) fn add_credit(&mut self, index: u32, amount: u64) {
        let cell = self.save_cell(index);
        cell.credit = cell.credit.wrapping_add(amount);
    }

    pub(crate) fn keep_changes(&mut self) {
        if let Some(undo_log) = &mut self.undo_log {
            undo_log.clear();
        }
    }

    #[cold]
    pub(crate) fn revert_changes(&mut self) {
        for SavedCell {
            word,
            index,
            flags,
            credit,
        } in (self.undo_log.iter_mut()).flat_map(|log| log.drain(..).rev())
        {
            self.cells[index as usize] = Cell {
                word,
                credit,
                flags,
            };
        }
    }
}

impl FromIterator<Value> for Cells {
    /// Creates one unchanged cell for each base value.
    fn from_iter<I: IntoIterator<Item = Value>>(values: I) -> Self {
        let mut cells = Self::default();
        for (index, value) in values.into_iter().enumerate() {
            cells.cells.push(Cell::default());
            // A `Value` is within the size limit.
            cells.load_value(index, value.as_bytes());
        }
        cells
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALUES: [&[u8]; 6] = [
        &[],
        &[0; 8],
        &[1],
        &[255; 8],
        &[7, 0, 0, 0, 0, 0, 0, 0],
        &[9; 64],
    ];

    #[test]
    fn changes_resolve_as_values_do_and_revert() {
        for (base, written) in VALUES
            .iter()
            .flat_map(|base| VALUES.map(|written| (base, written)))
        {
            for (value, credit) in [(None, 0), (None, 1), (Some(written), 0), (Some(written), 1)] {
                let base = Value::new(base).unwrap();
                let mut cells = Cells::from_iter([base]);
                let mut merged = cells.clone();
                merged
                    .merge_change(0, CellChange { value, credit })
                    .unwrap();
                let apply_change = |transaction: &mut CellTransaction<'_>| {
                    value.inspect(|bytes| transaction.write_value(0, bytes).unwrap());
                    transaction.add_credit(0, credit);
                };
                let mut transaction = cells.begin_transaction();
                apply_change(&mut transaction);
                transaction.revert_changes();
                assert_eq!((cells.resolve_value(0), cells.get_change(0)), (base, None));
                apply_change(&mut cells.begin_transaction());
                let stored = value.map(|bytes| Value::new(bytes).unwrap());
                assert_eq!(
                    cells.resolve_value(0),
                    stored.unwrap_or(base).apply_credit(credit)
                );
                let value = stored.as_ref().map(Value::as_bytes);
                let expected =
                    (value.is_some() || credit > 0).then_some(CellChange { value, credit });
                assert_eq!(cells.get_change(0), expected);
                assert_eq!(merged.get_change(0), expected);
            }
        }
    }

    #[test]
    fn an_oversized_value_is_refused() {
        assert_eq!(
            Cells::from_iter([Value::ABSENT]).load_value(0, &[1; 65]),
            None
        );
    }
}
