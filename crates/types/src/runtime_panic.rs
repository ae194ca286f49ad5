//! Separating a panic of a [`Runtime`](crate::Runtime) from one of the executor.

use std::panic::{self, AssertUnwindSafe};

/// The payload with which a node continues a panic in a method of its runtime.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the runtime has panicked")]
pub struct RuntimePanic;

/// Calls `task`, and stops a [`RuntimePanic`] but no other panic. The caller must then derive no
/// result from anything that `task` has changed (P1).
pub fn catch_runtime_panic<T>(task: impl FnOnce() -> T) -> Result<T, RuntimePanic> {
    panic::catch_unwind(AssertUnwindSafe(task)).map_err(|payload| {
        payload
            .downcast()
            .map_or_else(|other| panic::resume_unwind(other), |it| *it)
    })
}
