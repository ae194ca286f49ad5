//! The transaction logic. A transaction is one line of text:
//!
//! | transaction | effect |
//! |---|---|
//! | `set NAME VALUE` | writes `VALUE`; an empty one deletes the record |
//! | `add NAME AMOUNT` | adds to a counter, without a conflict with other additions |
//! | `copy POINTER HINT TARGET` | copies the record that `POINTER` names to `TARGET` |
//! | `paid ACCOUNT NONCE COMMAND` | uses the account's nonce and charges it a fee, whatever `COMMAND` then does |
//!
//! The source of `copy` depends on the state, so the sender declares the expected one as `HINT`.

use std::collections::BTreeMap;

use kiroa_types::{
    AccessMode, AccessSets, BlockContext, Hash, Key, Runtime, TransactionState, Value,
};

/// Status of a transaction that cannot be parsed.
pub const STATUS_MALFORMED: u8 = 1;
/// Status of a transaction that failed the stateless check.
pub const STATUS_UNVERIFIED: u8 = 2;
/// Status of a paid transaction whose nonce is not its account's.
pub const STATUS_WRONG_NONCE: u8 = 3;
/// What a paid transaction adds to the counter `fees/ACCOUNT`.
const FEE: u64 = 5;
/// Every successful transaction credits this counter, as a ledger credits its fee recipient.
const COUNTER_NAME: &str = "transaction-count";

/// Returns the key of `name`. Hashing spreads the records evenly over the partitions.
pub fn derive_key(name: impl AsRef<[u8]>) -> Key {
    Hash::digest(name.as_ref())
}

/// Returns the records of height 0.
pub fn build_genesis() -> BTreeMap<Key, Value> {
    let greeting = Value::new(b"hello").expect("5 bytes fit in a value");
    BTreeMap::from([(derive_key("greeting"), greeting)])
}

enum Command<'a> {
    Set {
        key: Key,
        value: &'a str,
    },
    Add {
        key: Key,
        amount: u64,
    },
    Copy {
        pointer: Key,
        hint: Key,
        target: Key,
    },
}

fn parse_command(transaction: &[u8]) -> Option<Command<'_>> {
    let words: Vec<_> = str::from_utf8(transaction).ok()?.splitn(5, ' ').collect();
    Some(match words[..] {
        ["set", name, value] => Command::Set {
            key: derive_key(name),
            value,
        },
        ["add", name, amount] => Command::Add {
            key: derive_key(name),
            amount: amount.parse().ok()?,
        },
        ["copy", pointer, hint, target] => Command::Copy {
            pointer: derive_key(pointer),
            hint: derive_key(hint),
            target: derive_key(target),
        },
        _ => return None,
    })
}

/// The account and the nonce of a paid transaction.
struct Payer {
    nonce: u64,
    nonce_key: Key,
    fees_key: Key,
}

/// Splits `transaction` into its payer, if it has one, and its command.
fn split_payer(transaction: &[u8]) -> (Option<Payer>, &[u8]) {
    let words: Vec<_> = transaction.splitn(4, |&byte| byte == b' ').collect();
    if let [b"paid", account, nonce, command] = words[..]
        && let Ok(Ok(nonce)) = str::from_utf8(nonce).map(str::parse)
    {
        let payer = Payer {
            nonce,
            nonce_key: derive_key([b"nonce/", account].concat()),
            fees_key: derive_key([b"fees/", account].concat()),
        };
        return (Some(payer), command);
    }
    (None, transaction)
}

/// The runtime.
#[derive(Debug)]
pub struct KeyValueStore;

impl Runtime for KeyValueStore {
    fn name(&self) -> &str {
        "key-value-store"
    }

    fn get_status_name(&self, status: u8) -> Option<&str> {
        match status {
            STATUS_MALFORMED => Some("malformed"),
            STATUS_UNVERIFIED => Some("unverified"),
            STATUS_WRONG_NONCE => Some("wrong_nonce"),
            _ => None,
        }
    }

    /// The nonce is in the last slot.
    fn get_expected_nonce(&self, transaction: &[u8], values: &[Value]) -> Option<u64> {
        split_payer(transaction).0.and(values.last())?.to_counter()
    }

    fn declare_accesses(&self, _: &BlockContext, transactions: &[&[u8]], sets: &mut AccessSets) {
        let counter = derive_key(COUNTER_NAME);
        for transaction in transactions {
            // The order of these calls defines the slots that `execute_transaction` uses.
            sets.push_access(counter, AccessMode::Credit);
            let (payer, command) = split_payer(transaction);
            match parse_command(command) {
                Some(Command::Set { key, .. }) => sets.push_access(key, AccessMode::Write),
                Some(Command::Add { key, .. }) => sets.push_access(key, AccessMode::Credit),
                Some(Command::Copy {
                    pointer,
                    hint,
                    target,
                }) => {
                    sets.push_access(pointer, AccessMode::Read);
                    sets.push_access(target, AccessMode::Write);
                    sets.push_access(hint, AccessMode::Read);
                }
                None => {}
            }
            if let Some(payer) = payer {
                sets.push_access(payer.fees_key, AccessMode::Credit);
                sets.push_access(payer.nonce_key, AccessMode::Write);
            }
            sets.end_transaction();
        }
    }

    /// A real runtime verifies signatures here; this one only requires ASCII.
    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        transactions.iter().map(|bytes| bytes.is_ascii()).collect()
    }

    fn execute_transaction(
        &self,
        _: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        let (payer, command) = split_payer(transaction);
        let Some(command) = parse_command(command) else {
            return STATUS_MALFORMED;
        };
        if !is_verified {
            return STATUS_UNVERIFIED;
        }
        if let Some(payer) = payer {
            let nonce_slot = state.find_slot(&payer.nonce_key, AccessMode::Write);
            if state.read_counter(nonce_slot) != Some(payer.nonce) {
                return STATUS_WRONG_NONCE;
            }
            state.add_credit(nonce_slot, 1);
            state.add_credit(state.find_slot(&payer.fees_key, AccessMode::Credit), FEE);
            // Otherwise a wrong hint would make the transaction free, and valid again later.
            state.keep_changes();
        }
        state.add_credit(0, 1);
        match command {
            Command::Set { value, .. } => state.write_value(1, value.as_bytes()),
            Command::Add { amount, .. } => state.add_credit(1, amount),
            Command::Copy { .. } => {
                let source = derive_key(state.read_value(1).as_bytes());
                // If `source` is undeclared, the executor reverts all that is not kept and
                // replaces its status with `STATUS_UNDECLARED_ACCESS`.
                let value = state.read_value(state.find_slot(&source, AccessMode::Read));
                state.write_value(2, value.as_bytes());
            }
        }
        0
    }
}
