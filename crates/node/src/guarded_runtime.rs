//! Turns a panic in a runtime's method on transactions into a [`RuntimePanic`], which fails only
//! its block or check.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
    sync::Arc,
};

use kiroa_types::{
    AccessSets, BlockContext, CompactRuntime, Key, Rules, Runtime, RuntimePanic, SlotState,
    TransactionState, Value,
};

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic of this thread becomes a [`RuntimePanic`].
pub(crate) fn is_panic_guarded() -> bool {
    IS_GUARDED.get()
}

/// Returns `runtime` with the guard, unless the program aborts at every panic.
pub(crate) fn guard_runtime(runtime: Arc<dyn Runtime>) -> Arc<dyn Runtime> {
    match cfg!(panic = "unwind") {
        true => Arc::new(GuardedRuntime(runtime)),
        false => runtime,
    }
}

fn call_guarded<T>(method: impl FnOnce() -> T) -> T {
    let was_guarded = IS_GUARDED.replace(true);
    let result = panic::catch_unwind(AssertUnwindSafe(method));
    IS_GUARDED.set(was_guarded);
    result.unwrap_or_else(|_| panic::resume_unwind(Box::new(RuntimePanic)))
}

struct GuardedRuntime(Arc<dyn Runtime>);

impl GuardedRuntime {
    fn get_inner_compact_form(&self) -> &dyn CompactRuntime {
        (self.0.get_compact_form()).expect("only a runtime with a compact form is used as one")
    }
}

#[deny(clippy::missing_trait_methods)]
impl Runtime for GuardedRuntime {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn get_rules(&self) -> Rules {
        self.0.get_rules()
    }

    fn check_schedule(&self, rules: &Rules) -> Result<(), String> {
        self.0.check_schedule(rules)
    }

    fn get_unrecorded_rules_version(&self) -> Option<u32> {
        self.0.get_unrecorded_rules_version()
    }

    fn get_status_name(&self, status: u8) -> Option<&str> {
        self.0.get_status_name(status)
    }

    fn declare_accesses(
        &self,
        context: &BlockContext,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) {
        call_guarded(|| self.0.declare_accesses(context, transactions, sets))
    }

    fn declare_unordered_accesses(
        &self,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    ) -> Option<Vec<Key>> {
        call_guarded(|| self.0.declare_unordered_accesses(transactions, sets))
    }

    fn resolve_placeholder(&self, context: &BlockContext, placeholder: &Key) -> Key {
        call_guarded(|| self.0.resolve_placeholder(context, placeholder))
    }

    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool> {
        call_guarded(|| self.0.verify_transactions(transactions))
    }

    fn verify_for_reference(&self, transactions: &[&[u8]]) -> Vec<bool> {
        self.0.verify_for_reference(transactions)
    }

    fn execute_transaction(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8 {
        call_guarded(|| {
            self.0
                .execute_transaction(context, transaction, is_verified, state)
        })
    }

    fn get_expected_nonce(&self, transaction: &[u8], values: &[Value]) -> Option<u64> {
        call_guarded(|| self.0.get_expected_nonce(transaction, values))
    }

    fn get_compact_form(&self) -> Option<&dyn CompactRuntime> {
        self.0.get_compact_form().and(Some(self))
    }
}

#[deny(clippy::missing_trait_methods)]
impl CompactRuntime for GuardedRuntime {
    fn append_record(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        record: &mut Vec<u8>,
    ) {
        let inner = self.get_inner_compact_form();
        call_guarded(|| inner.append_record(context, transaction, is_verified, record))
    }

    fn append_expected_record(&self, height: u64, transaction: &[u8], record: &mut Vec<u8>) {
        let inner = self.get_inner_compact_form();
        call_guarded(|| inner.append_expected_record(height, transaction, record))
    }

    fn has_height_only_records(&self) -> bool {
        self.get_inner_compact_form().has_height_only_records()
    }

    fn execute_record(
        &self,
        context: &BlockContext,
        record: &[u8],
        state: &mut SlotState<'_>,
    ) -> u8 {
        let inner = self.get_inner_compact_form();
        call_guarded(|| inner.execute_record(context, record, state))
    }
}
