//! Sending a piece that is too large for one message.
//!
//! A segment has no size limit: keys can be chosen to share a prefix, and a state can grow between
//! two restarts. All of a segment must be of one version, so the source keeps such a piece's
//! encoding until its last fragment is served, or until no fragment is requested for some time.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use kiroa_types::Hash;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{TransferPiece, TransferRequest};
use crate::sealed::append_encoding;

/// Bound on the pieces that a source keeps. A receiver whose piece is evicted requests it again.
const MAX_CACHED_PIECES: usize = 4;
/// Bounds of the time for which an unread piece is kept. It doubles whenever a receiver returns for
/// an expired piece, so that a slow link can finish.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
/// Bound on one piece: a segment of 400 million counters.
const MAX_PIECE_BYTES: u64 = 16 << 30;

/// A part of an encoded [`TransferPiece`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// Digest of the whole encoding.
    digest: Hash,
    total_bytes: u64,
    offset: u64,
    bytes: Bytes,
}

struct CachedPiece {
    digest: Hash,
    encoded: Bytes,
    /// The time of the first check for expiry after the last read.
    idle_since: Option<Duration>,
}

/// The encoded pieces that receivers are reading.
#[derive(Default)]
pub(crate) struct FragmentCache(Mutex<CacheState>);

struct CacheState {
    /// Oldest first.
    pieces: VecDeque<CachedPiece>,
    /// The digests of the last expired pieces.
    expired_digests: VecDeque<Hash>,
    idle_timeout: Duration,
}

impl Default for CacheState {
    fn default() -> Self {
        Self {
            pieces: VecDeque::new(),
            expired_digests: VecDeque::new(),
            idle_timeout: MIN_IDLE_TIMEOUT,
        }
    }
}

impl FragmentCache {
    /// Returns `piece`, or its first fragment if it has more than `max_bytes` of segments.
    pub(super) fn limit_piece(&self, piece: TransferPiece, max_bytes: usize) -> TransferPiece {
        let TransferPiece::Segments { segments, .. } = &piece else {
            return piece;
        };
        if segments
            .iter()
            .map(|segment| segment.records.len())
            .sum::<usize>()
            <= max_bytes
        {
            return piece;
        }
        let mut encoded = Vec::new();
        append_encoding(&piece, &mut encoded);
        let digest = Hash::digest(&encoded);
        let mut state = self.0.lock();
        if state.pieces.len() == MAX_CACHED_PIECES {
            state.pieces.pop_front();
        }
        // Equal pieces share their memory, and each ends with its own last fragment.
        let equal_piece = state.pieces.iter().find(|piece| piece.digest == digest);
        let encoded = equal_piece.map_or_else(|| encoded.into(), |piece| piece.encoded.clone());
        state.pieces.push_back(CachedPiece {
            digest,
            encoded,
            idle_since: None,
        });
        drop(state);
        self.read_fragment(digest, 0, max_bytes)
    }

    /// Drops the pieces that were not read for the idle timeout, and returns the next expiry.
    pub(super) fn expire_pieces(&self, now: Duration) -> Option<Duration> {
        let state = &mut *self.0.lock();
        state.pieces.retain_mut(|piece| {
            let is_expired = *piece.idle_since.get_or_insert(now) + state.idle_timeout <= now;
            if is_expired {
                state.expired_digests.push_front(piece.digest);
                state.expired_digests.truncate(MAX_CACHED_PIECES);
            }
            !is_expired
        });
        let idle_times = state.pieces.iter().filter_map(|piece| piece.idle_since);
        idle_times.min().map(|time| time + state.idle_timeout)
    }

    pub(super) fn read_fragment(
        &self,
        digest: Hash,
        offset: u64,
        max_bytes: usize,
    ) -> TransferPiece {
        let CacheState {
            pieces,
            expired_digests,
            idle_timeout,
        } = &mut *self.0.lock();
        let is_match =
            |piece: &CachedPiece| piece.digest == digest && offset < piece.encoded.len() as u64;
        let Some(index) = pieces.iter().position(is_match) else {
            if expired_digests.contains(&digest) {
                expired_digests.retain(|other| *other != digest);
                *idle_timeout = MAX_IDLE_TIMEOUT.min(*idle_timeout * 2);
            }
            return TransferPiece::Fragment(None);
        };
        for piece in pieces.iter_mut().filter(|piece| piece.digest == digest) {
            piece.idle_since = None;
        }
        let (encoded, start) = (pieces[index].encoded.clone(), offset as usize);
        let end = encoded.len().min(start + max_bytes.max(1));
        if end == encoded.len() {
            pieces.remove(index);
        }
        TransferPiece::Fragment(Some(Fragment {
            digest,
            total_bytes: encoded.len() as u64,
            offset,
            bytes: encoded.slice(start..end),
        }))
    }
}

/// The result of [`PieceAssembler::accept_piece`].
#[derive(Debug, PartialEq, Eq)]
pub enum Assembly {
    /// The answer to the original request.
    Complete(TransferPiece),
    /// More fragments are needed.
    Incomplete,
    /// The source lacks the piece or sent an invalid fragment. The original request is repeated.
    Failed,
}

/// Stands between a receiver and its source, and joins fragments.
#[derive(Debug, Default)]
pub struct PieceAssembler {
    /// The digest of the unfinished piece, and its bytes so far.
    partial: Option<(Hash, Vec<u8>)>,
}

impl PieceAssembler {
    /// Returns the request to send in place of `request`.
    pub fn adapt_request(&self, request: TransferRequest) -> TransferRequest {
        self.partial
            .as_ref()
            .map_or(request, |(digest, bytes)| TransferRequest::Fragment {
                digest: *digest,
                offset: bytes.len() as u64,
            })
    }

    /// Takes the answer to the result of [`Self::adapt_request`].
    pub fn accept_piece(&mut self, piece: TransferPiece) -> Assembly {
        let (partial, fragment) = match (self.partial.take(), piece) {
            (partial, TransferPiece::Fragment(Some(fragment))) => (partial, fragment),
            (_, TransferPiece::Fragment(None)) => return Assembly::Failed,
            (_, piece) => return Assembly::Complete(piece),
        };
        let (digest, mut bytes) = partial.unwrap_or((fragment.digest, Vec::new()));
        if (digest, bytes.len() as u64) != (fragment.digest, fragment.offset)
            || fragment.bytes.is_empty()
            || fragment.total_bytes > MAX_PIECE_BYTES
        {
            return Assembly::Failed;
        }
        bytes.extend_from_slice(&fragment.bytes);
        if (bytes.len() as u64) < fragment.total_bytes {
            self.partial = Some((digest, bytes));
            return Assembly::Incomplete;
        }
        kiroa_types::decode_bounded(&bytes).map_or(Assembly::Failed, Assembly::Complete)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SegmentData;

    fn create_piece(height: u64) -> TransferPiece {
        TransferPiece::Segments {
            first_index: 0,
            segment_count: 1,
            segments: vec![SegmentData {
                height,
                records: vec![7; 25].into(),
            }],
        }
    }

    /// Requests the fragments after the first until the assembly ends.
    fn finish_assembly(cache: &FragmentCache, assembler: &mut PieceAssembler) -> Assembly {
        loop {
            let TransferRequest::Fragment { digest, offset } =
                assembler.adapt_request(TransferRequest::Rules { height: 0 })
            else {
                panic!("expected an unfinished piece");
            };
            match assembler.accept_piece(cache.read_fragment(digest, offset, 10)) {
                Assembly::Incomplete => {}
                assembly => return assembly,
            }
        }
    }

    #[test]
    fn interleaved_receivers_get_their_own_pieces_unless_evicted() {
        let cache = FragmentCache::default();
        assert_eq!(cache.limit_piece(create_piece(0), 25), create_piece(0));
        let mut assemblers = Vec::new();
        for height in 0..=MAX_CACHED_PIECES as u64 {
            let (mut assembler, first) = (
                PieceAssembler::default(),
                cache.limit_piece(create_piece(height), 10),
            );
            assert_eq!(assembler.accept_piece(first), Assembly::Incomplete);
            assemblers.push(assembler);
        }
        for (assembler, height) in assemblers.iter_mut().zip(0..) {
            let expected = match height {
                0 => Assembly::Failed,
                _ => Assembly::Complete(create_piece(height)),
            };
            assert_eq!(finish_assembly(&cache, assembler), expected);
            assert_eq!(
                assembler.adapt_request(TransferRequest::Rules { height: 0 }),
                TransferRequest::Rules { height: 0 }
            );
        }
        assert!(cache.0.lock().pieces.is_empty());
    }

    #[test]
    fn unread_piece_expires_and_a_returning_receiver_gets_more_time() {
        let cache = FragmentCache::default();
        for expected in [Assembly::Failed, Assembly::Complete(create_piece(0))] {
            let mut assembler = PieceAssembler::default();
            assembler.accept_piece(cache.limit_piece(create_piece(0), 10));
            assert!(cache.expire_pieces(Duration::ZERO) >= Some(MIN_IDLE_TIMEOUT));
            cache.expire_pieces(MIN_IDLE_TIMEOUT);
            assert_eq!(finish_assembly(&cache, &mut assembler), expected);
            assert!(cache.0.lock().pieces.is_empty());
        }
    }

    #[test]
    fn repeated_fragment_fails_the_assembly() {
        let (cache, mut assembler) = (FragmentCache::default(), PieceAssembler::default());
        let first = cache.limit_piece(create_piece(0), 10);
        assert_eq!(assembler.accept_piece(first.clone()), Assembly::Incomplete);
        assert_eq!(assembler.accept_piece(first), Assembly::Failed);
    }
}
