//! The cells that the serial executor finds for templates before their chain starts.
//!
//! Only an identity that two templates have gets a cell. The others are the majority, and are
//! rarely shared, so the cells of the block stay dense.

use std::{collections::BTreeMap, iter::zip};

use kiroa_types::{Cells, Hash};

use super::{ParsedTemplate, change_window::ChangeWindow, short_request::NO_CELL};

/// Bound on the distinct identities.
const MAX_IDENTITY_COUNT: usize = 1 << 19;
/// Bound on the keys of all templates.
const MAX_KEY_COUNT: usize = 4 * MAX_IDENTITY_COUNT;

/// The bound templates of one chain's first block.
#[derive(Default)]
pub(super) struct TemplateBindings {
    /// Numbers the distinct identities. It has one block, and no values.
    identities: ChangeWindow,
    /// For each of those, the index in `key_cells` of its first key.
    first_keys: Vec<u32>,
    /// For each key of each template, its cell or [`NO_CELL`].
    key_cells: Vec<u32>,
    /// By the digest of a template, the index there of its first key.
    starts: BTreeMap<Hash, usize>,
}

impl TemplateBindings {
    pub(super) fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Removes every template and keeps the memory.
    pub(super) fn remove_templates(&mut self) {
        self.identities.remove_blocks();
        self.first_keys.clear();
        self.key_cells.clear();
        self.starts.clear();
    }

    /// Returns whether `template` is new and within the bounds.
    pub(super) fn can_bind(&self, template: &ParsedTemplate) -> bool {
        !self.starts.contains_key(&template.digest())
            && self.first_keys.len() + template.identities().len() <= MAX_IDENTITY_COUNT
            && self.key_cells.len() + template.key_count() <= MAX_KEY_COUNT
    }

    /// Adds `template`, for which [`Self::can_bind`] must hold. The cells are those of the first block
    /// of `window`, which the first template begins.
    pub(super) fn bind_template(&mut self, template: &ParsedTemplate, window: &mut ChangeWindow) {
        const INVARIANT: &str = "a first block keeps no other, and can_bind bounds its entries";
        if self.is_empty() {
            for window in [&mut self.identities, &mut *window] {
                window.begin_block(0, &Cells::default()).expect(INVARIANT);
            }
        }
        let (identities, mut numbers) = (template.identities(), Vec::new());
        (self.identities.reserve_entries(identities.len())).expect(INVARIANT);
        self.identities.bind_cells(identities, &mut numbers);
        let start = self.key_cells.len();
        self.starts.insert(template.digest(), start);
        self.key_cells.resize(start + template.key_count(), NO_CELL);
        let (mut repeated_keys, mut repeated_identities) = (Vec::new(), Vec::new());
        for ((key, number), identity) in
            zip(template.list_identified_keys(), numbers).zip(identities)
        {
            let key = start as u32 + key;
            match self.first_keys.get(number as usize) {
                None => self.first_keys.push(key),
                Some(&first_key) => {
                    repeated_keys.push([first_key, key]);
                    repeated_identities.push(*identity);
                }
            }
        }
        let mut cells = Vec::new();
        (window.reserve_entries(repeated_identities.len())).expect(INVARIANT);
        window.bind_cells(&repeated_identities, &mut cells);
        for (keys, cell) in zip(repeated_keys, cells) {
            (keys.iter()).for_each(|&key| self.key_cells[key as usize] = cell);
        }
    }

    /// Returns the cell or [`NO_CELL`] for each key of `template`; nothing if that is not bound.
    pub(super) fn get_key_cells(&self, template: &ParsedTemplate) -> &[u32] {
        let start = self.starts.get(&template.digest());
        start.map_or(&[], |&start| {
            &self.key_cells[start..][..template.key_count()]
        })
    }
}
