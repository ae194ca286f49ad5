//! Calls for one piece to several replicas. Asking the next replica cancels no slow call.

use std::{collections::BTreeSet, time::Duration};

use futures::{FutureExt, StreamExt, future::LocalBoxFuture, stream::FuturesUnordered};

/// At most one unanswered call for each replica.
pub(super) struct PendingCalls<'a, T> {
    replicas: BTreeSet<u16>,
    calls: FuturesUnordered<LocalBoxFuture<'a, (u16, T)>>,
}

impl<'a, T> PendingCalls<'a, T> {
    pub(super) fn new() -> Self {
        Self {
            replicas: BTreeSet::new(),
            calls: FuturesUnordered::new(),
        }
    }

    /// Starts `call` unless `replica` has an unanswered one. Returns the first answer of any
    /// replica with that replica, or `None` after `timeout`.
    pub(super) async fn call_replica(
        &mut self,
        replica: u16,
        call: impl Future<Output = T> + 'a,
        timeout: Duration,
    ) -> Option<(u16, T)> {
        if self.replicas.insert(replica) {
            (self.calls).push(call.map(move |answer| (replica, answer)).boxed_local());
        }
        let next_answer = tokio::time::timeout(timeout, self.calls.next());
        let (replica, answer) = next_answer.await.ok()??;
        self.replicas.remove(&replica);
        Some((replica, answer))
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn slow_call_is_neither_cancelled_nor_repeated_while_other_replicas_are_asked() {
        let (mut calls, timeout) = (PendingCalls::new(), Duration::from_millis(1));
        let (sender, receiver) = oneshot::channel();
        assert_eq!(calls.call_replica(0, receiver, timeout).await, None);
        assert_eq!(calls.call_replica(1, pending(), timeout).await, None);
        assert_eq!(calls.call_replica(0, ready(Ok(2)), timeout).await, None);
        sender.send(1).unwrap();
        let answer = calls.call_replica(1, pending(), timeout).await;
        assert_eq!(answer, Some((0, Ok(1))));
        let answer = calls.call_replica(0, ready(Ok(3)), timeout).await;
        assert_eq!(answer, Some((0, Ok(3))));
    }
}
