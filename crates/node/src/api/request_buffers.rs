//! The received and unread parts of request bodies, and the bound on their total size.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    task::Poll,
};

use bytes::{Bytes, BytesMut};
use kiroa_api::HTTP2_FRAME_BYTES;
use parking_lot::Mutex;
use tonic::Status;

use super::admission::report_busy;

/// Frames below this size are merged into chunks of at least this size while they are unread.
const MIN_CHUNK_BYTES: usize = 4 << 10;

/// The unread part of one body. The stream's window bounds its bytes.
#[derive(Default)]
struct RequestBuffer {
    chunks: VecDeque<Bytes>,
    /// The small frames that follow `chunks`.
    tail: BytesMut,
    /// The size of `chunks` and `tail`.
    byte_count: usize,
    /// Whether the client has ended the body without an error.
    is_complete: bool,
}

impl RequestBuffer {
    fn push_frame(&mut self, frame: Bytes) {
        self.byte_count += frame.len();
        if frame.len() >= MIN_CHUNK_BYTES {
            self.flush_tail();
            return self.chunks.push_back(frame);
        }
        self.tail.extend_from_slice(&frame);
        if self.tail.len() >= MIN_CHUNK_BYTES {
            self.flush_tail();
        }
    }

    fn flush_tail(&mut self) {
        if !self.tail.is_empty() {
            self.chunks.push_back(Bytes::copy_from_slice(&self.tail));
            self.tail.clear();
        }
    }

    fn pop_chunk(&mut self) -> Option<Bytes> {
        if self.chunks.is_empty() {
            self.flush_tail();
        }
        (self.chunks.pop_front()).inspect(|chunk| self.byte_count -= chunk.len())
    }
}

#[derive(Default)]
struct PoolState {
    buffers: BTreeMap<u64, RequestBuffer>,
    /// The size of all `buffers`.
    byte_count: usize,
    last_id: u64,
}

impl PoolState {
    fn remove_buffer(&mut self, id: u64) {
        self.byte_count -= self.buffers.remove(&id).map_or(0, |it| it.byte_count);
    }
}

/// Buffers of up to `max_bytes` together. A frame above that evicts the largest buffer, so waiting
/// streams cannot lock out the call that they wait for.
pub(super) struct BufferPool {
    max_bytes: usize,
    state: Mutex<PoolState>,
}

impl BufferPool {
    pub(super) fn new(max_bytes: usize) -> Arc<Self> {
        let state = Mutex::default();
        Arc::new(Self { max_bytes, state })
    }

    pub(super) fn create_buffer(self: &Arc<Self>) -> BufferHandle {
        let mut state = self.state.lock();
        state.last_id += 1;
        let (pool, id) = (self.clone(), state.last_id);
        state.buffers.insert(id, RequestBuffer::default());
        BufferHandle { pool, id }
    }
}

/// One request's buffer in a [`BufferPool`], until it is dropped or evicted.
pub(super) struct BufferHandle {
    pool: Arc<BufferPool>,
    id: u64,
}

impl BufferHandle {
    /// Appends `frame`, or discards it after an eviction.
    pub(super) fn push_frame(&self, mut frame: Bytes) {
        // A frame keeps its connection's read buffer allocated, which has room for the largest one.
        if (MIN_CHUNK_BYTES..HTTP2_FRAME_BYTES as usize).contains(&frame.len()) {
            frame = Bytes::copy_from_slice(&frame);
        }
        let state = &mut *self.pool.state.lock();
        if let Some(buffer) = state.buffers.get_mut(&self.id) {
            state.byte_count += frame.len();
            buffer.push_frame(frame);
        }
        while state.byte_count > self.pool.max_bytes
            && let Some((&id, _)) = state.buffers.iter().max_by_key(|(_, it)| it.byte_count)
        {
            state.remove_buffer(id);
        }
    }

    pub(super) fn complete_body(&self) {
        if let Some(buffer) = self.pool.state.lock().buffers.get_mut(&self.id) {
            buffer.is_complete = true;
        }
    }

    /// Returns the next chunk, `None` at the end of a complete body, or `Busy` after an eviction.
    /// It registers no waker.
    pub(super) fn pop_chunk(&self) -> Poll<Option<Result<Bytes, Status>>> {
        let state = &mut *self.pool.state.lock();
        let Some(buffer) = state.buffers.get_mut(&self.id) else {
            let status = report_busy(self.pool.max_bytes, "unread request bytes");
            return Poll::Ready(Some(Err(status)));
        };
        match buffer.pop_chunk() {
            Some(chunk) => {
                state.byte_count -= chunk.len();
                Poll::Ready(Some(Ok(chunk)))
            }
            None if buffer.is_complete => Poll::Ready(None),
            None => Poll::Pending,
        }
    }
}

impl Drop for BufferHandle {
    fn drop(&mut self) {
        self.pool.state.lock().remove_buffer(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn expect_chunk(buffer: &BufferHandle) -> Bytes {
        match buffer.pop_chunk() {
            Poll::Ready(Some(Ok(chunk))) => chunk,
            other => panic!("expected a chunk, got {other:?}"),
        }
    }

    #[test]
    fn unread_frame_does_not_retain_a_larger_read_buffer() {
        let read_buffer = Bytes::from(vec![7; HTTP2_FRAME_BYTES as usize]);
        let buffer = BufferPool::new(usize::MAX).create_buffer();
        for byte_count in [1, MIN_CHUNK_BYTES, read_buffer.len() - 1] {
            buffer.push_frame(read_buffer.slice(..byte_count));
            assert!(read_buffer.is_unique(), "{byte_count} bytes");
        }
    }

    #[test]
    fn read_dropped_and_evicted_bytes_return_to_the_pool() {
        let (pool, frame) = (BufferPool::new(100), Bytes::from_static(&[7; 100]));
        let [dropped, evicted, active] = [(); 3].map(|()| pool.create_buffer());
        dropped.push_frame(frame.clone());
        drop(dropped);
        for _ in 0..3 {
            evicted.push_frame(frame.clone());
        }
        evicted.complete_body();
        for _ in 0..2 {
            active.push_frame(frame.clone());
            assert_eq!(expect_chunk(&active), frame);
            assert!(matches!(evicted.pop_chunk(), Poll::Ready(Some(Err(_)))));
        }
        drop((evicted, active));
        assert!(pool.state.lock().buffers.is_empty());
    }

    #[test]
    fn buffer_merges_small_frames_and_keeps_the_byte_order() {
        let (mut buffer, mut expected) = (RequestBuffer::default(), Vec::new());
        for index in 1..10_000 {
            let byte_count = if index % 1000 == 0 {
                MIN_CHUNK_BYTES
            } else {
                7
            };
            let frame = vec![index as u8; byte_count];
            expected.extend_from_slice(&frame);
            buffer.push_frame(frame.into());
        }
        let chunks = Vec::from_iter(std::iter::from_fn(|| buffer.pop_chunk()));
        assert!(chunks.len() <= 2 * expected.len() / MIN_CHUNK_BYTES);
        assert_eq!(chunks.concat(), expected);
    }
}
