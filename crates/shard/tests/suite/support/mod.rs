//! Fixtures that the tests share.

pub(crate) mod pipeline;
pub(crate) mod toy;

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::Contribution;
use kiroa_reference::Reference;
use kiroa_types::{Block, Key, Update, Value};

/// Executes `block` on `reference`, and checks that `contributions` give the same receipts and
/// records, with each receipt exactly once and at most one `Set` for a key.
pub(crate) fn check_contributions(
    reference: &mut Reference,
    block: &Block,
    contributions: &[Contribution],
    scenario: &str,
) {
    let mut records: BTreeMap<Key, Value> = reference.list_records().into_iter().collect();
    let mut updates: Vec<_> = contributions
        .iter()
        .flat_map(|it| it.updates.iter())
        .collect();
    updates.sort_by_key(|(_, update)| matches!(update, Update::Credit(_)));
    let mut set_keys = BTreeSet::new();
    for (key, update) in updates {
        let value = records.entry(*key).or_default();
        *value = match update {
            Update::Set(bytes) => {
                assert!(set_keys.insert(key), "{scenario}: two values for {key}");
                Value::new(bytes).unwrap()
            }
            Update::Credit(amount) => value.apply_credit(amount),
        };
    }
    records.retain(|_, value| !value.is_absent());
    let mut runs: Vec<_> = contributions.iter().flat_map(|it| &it.receipts).collect();
    runs.sort();
    let mut statuses = Vec::new();
    for (first_transaction, run) in runs {
        assert_eq!(*first_transaction as usize, statuses.len(), "{scenario}");
        statuses.extend_from_slice(run);
    }
    let expected = reference.execute_block(block).unwrap();
    assert_eq!(statuses, expected.statuses, "{scenario}");
    assert_eq!(
        Vec::from_iter(records),
        reference.list_records(),
        "{scenario}"
    );
}
