//! Work that must advance while its caller's future is not polled.

use std::{future::pending, panic::resume_unwind};

use tokio::task::JoinSet;

/// Runs `future` in a task, which is aborted when the returned future is dropped.
///
/// A caller may stop polling without dropping its future, as `select!` does with a stream. Whatever
/// holds a lock or a connection's flow-control window would then block the client's other calls.
pub(crate) async fn run_in_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> T {
    let mut tasks = JoinSet::new();
    tasks.spawn(future);
    match tasks.join_next().await {
        Some(Ok(output)) => output,
        Some(Err(error)) if error.is_panic() => resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        _ => pending().await,
    }
}
