//! Concurrent calls for the results of a stream that is behind the committed height.

use std::collections::VecDeque;

/// The number of heights that a stream with a backlog gets in one round trip.
const MAX_CALL_COUNT: usize = 16;
/// After a call without a result, this many heights have no call. A stream that has caught up thus
/// makes few calls for uncommitted heights.
const PAUSE_HEIGHT_COUNT: usize = 16;

/// The calls for the heights that follow the last result of a stream. Each must advance without
/// being polled, and yields `None` after any failure.
pub struct ReadAhead<F> {
    calls: VecDeque<F>,
    /// The results since the start, or since the last call that had none.
    result_count: usize,
}

impl<F> Default for ReadAhead<F> {
    fn default() -> Self {
        Self {
            calls: VecDeque::new(),
            result_count: 0,
        }
    }
}

impl<T, F: Future<Output = Option<T>>> ReadAhead<F> {
    /// Returns the result of the next height. After `None`, the stream must request it by itself.
    pub async fn take_result(&mut self) -> Option<T> {
        let result = self.calls.pop_front()?.await;
        if result.is_none() {
            *self = Self::default();
        }
        result
    }

    /// Records that the stream has yielded `height`, and calls `start_call` for later heights until
    /// it returns `None`.
    pub fn start_calls(&mut self, height: u64, start_call: impl FnMut(u64) -> Option<F>) {
        self.result_count += 1;
        let call_count = (self.result_count.saturating_sub(PAUSE_HEIGHT_COUNT)).min(MAX_CALL_COUNT);
        let heights = (self.calls.len()..call_count).map(|index| height + 1 + index as u64);
        self.calls.extend(heights.map_while(start_call));
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::ready,
        pin::pin,
        task::{Context, Poll, Waker},
    };

    use super::*;

    /// Streams 1,000 heights, of which `backlog` follow each. Returns the number of calls that
    /// were started, and of those whose result was used.
    fn count_calls(backlog: u64) -> (usize, usize) {
        let (mut read_ahead, mut counts) = (ReadAhead::default(), (0, 0));
        for height in 1..=1000 {
            let context = &mut Context::from_waker(Waker::noop());
            if let Poll::Ready(Some(result)) = pin!(read_ahead.take_result()).poll(context) {
                assert_eq!(result, height);
                counts.1 += 1;
            }
            read_ahead.start_calls(height, |later_height| {
                counts.0 += 1;
                Some(ready(
                    Some(later_height).filter(|&it| it <= height + backlog),
                ))
            });
        }
        counts
    }

    #[test]
    fn stream_reads_ahead_only_while_it_has_a_backlog() {
        assert_eq!(count_calls(1000), (999, 983));
        assert_eq!(count_calls(0), (58, 0));
    }
}
