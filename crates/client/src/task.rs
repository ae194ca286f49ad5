//! Work that must advance while its caller's future is not polled.

use std::{future::pending, panic::resume_unwind};

use tokio::task::{JoinError, JoinSet};

/// Runs `future` in a task, which is aborted when the returned future is dropped.
///
/// A caller may stop polling without dropping its future, as `select!` does with a stream. Whatever
/// holds a lock or a connection's flow-control window would then block the client's other calls.
pub(crate) async fn run_in_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> T {
    start_task(future).await
}

/// Like [`run_in_task`], but the task starts before the returned future is polled.
pub(crate) fn start_task<T: Send + 'static>(
    future: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    let mut tasks = JoinSet::new();
    tasks.spawn(future);
    async move { unwrap_output(tasks.join_next().await.expect("the set has a task")).await }
}

/// Returns the output of a task, or resumes its panic.
pub(crate) async fn unwrap_output<T>(result: Result<T, JoinError>) -> T {
    match result {
        Ok(output) => output,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        // The runtime is shutting down.
        Err(_) => pending().await,
    }
}
