//! A bound on what concurrent tasks hold together.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Serves its reservations in order.
pub(crate) struct Budget {
    semaphore: Arc<Semaphore>,
    capacity: u32,
}

impl Budget {
    pub(crate) fn new(capacity: u32) -> Self {
        Self {
            semaphore: Arc::new(Semaphore::new(capacity as usize)),
            capacity,
        }
    }

    /// Waits until `amount` is free. An amount above the capacity takes all of it, and 0 never waits.
    pub(crate) async fn reserve(&self, amount: usize) -> OwnedSemaphorePermit {
        let amount = amount.min(self.capacity as usize) as u32;
        let permit = self.semaphore.clone().acquire_many_owned(amount).await;
        permit.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn amount_above_the_capacity_runs_alone_and_zero_passes_the_queue() {
        let budget = Budget::new(10);
        let first = budget.reserve(1).await;
        let mut large = Box::pin(budget.reserve(usize::MAX));
        assert!(large.as_mut().now_or_never().is_none());
        assert!(budget.reserve(1).now_or_never().is_none());
        assert!(budget.reserve(0).now_or_never().is_some());
        drop(first);
        assert_eq!(large.await.num_permits(), 10);
    }
}
