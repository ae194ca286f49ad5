//! The order of the blocks of one stream.
//!
//! A block can name its parent by following it on a stream. If it were accepted after a refused one,
//! it would execute on a chain that its sender did not mean.

use std::collections::BTreeMap;

use kiroa_protocol::api::ApiError;

#[derive(Default)]
struct Stream {
    refusal: Option<ApiError>,
    /// The number of its submissions that await a response.
    waiter_count: usize,
    /// The number of those that are neither accepted nor refused yet.
    undecided_count: usize,
    last_height: Option<u64>,
    is_closed: bool,
}

/// The block that precedes a submission on its stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Predecessor {
    pub(super) height: u64,
    /// Whether it is neither accepted nor refused yet, so that the submission must wait.
    pub(super) is_undecided: bool,
}

#[derive(Default)]
pub(super) struct Streams(BTreeMap<u64, Stream>);

impl Streams {
    /// Registers the submission of a block at `height` as undecided.
    pub(super) fn add_submission(&mut self, id: u64, height: u64) -> Option<Predecessor> {
        let stream = self.0.entry(id).or_default();
        stream.waiter_count += 1;
        stream.undecided_count += 1;
        Some(Predecessor {
            height: stream.last_height.replace(height)?,
            is_undecided: stream.undecided_count > 1,
        })
    }

    /// Records that a submission is part of the chain, or has its response.
    pub(super) fn decide_submission(&mut self, id: u64) {
        self.0.entry(id).or_default().undecided_count -= 1;
    }

    /// Records the response to a decided submission.
    pub(super) fn finish_submission(&mut self, id: u64, error: Option<&ApiError>) {
        let stream = self.0.entry(id).or_default();
        stream.waiter_count -= 1;
        stream.refusal = stream.refusal.take().or_else(|| error.cloned());
        if stream.is_closed {
            self.close_stream(id);
        }
    }

    pub(super) fn get_refusal(&self, id: u64) -> Option<&ApiError> {
        self.0.get(&id)?.refusal.as_ref()
    }

    /// Forgets stream `id` once its submissions have their responses.
    pub(super) fn close_stream(&mut self, id: u64) {
        match self.0.get_mut(&id) {
            Some(stream) if stream.waiter_count > 0 => stream.is_closed = true,
            _ => drop(self.0.remove(&id)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_outlives_the_close_until_the_last_response() {
        let mut streams = Streams::default();
        let predecessor = Predecessor {
            height: 5,
            is_undecided: true,
        };
        assert_eq!(streams.add_submission(1, 5), None);
        assert_eq!(streams.add_submission(1, 6), Some(predecessor));
        assert_eq!(streams.add_submission(2, 7), None);
        streams.close_stream(1);
        for expected in [Some(&ApiError::Timeout), None] {
            streams.decide_submission(1);
            streams.finish_submission(1, Some(&ApiError::Timeout));
            assert_eq!(streams.get_refusal(1), expected);
        }
        assert_eq!(streams.get_refusal(2), None);
    }
}
