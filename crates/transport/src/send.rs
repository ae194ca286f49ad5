//! The sending side of one connection slot.
//!
//! Whichever thread queues a frame also encodes, encrypts and writes it, without blocking. It
//! polls the socket with the waker of the connection's task, so that task continues a write that
//! the socket did not accept.

use std::{
    collections::VecDeque,
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering},
    },
    task::{Context, Poll, Waker, ready},
};

use kiroa_protocol::{Frame, MAX_FRAME_BYTES};
use parking_lot::Mutex;
use tokio::io::AsyncWrite;

use crate::counters::Counters;

/// Size of the length prefix.
pub(crate) const PREFIX_BYTES: usize = 4;
/// A buffer that a large frame has grown beyond this size is released afterwards.
pub(crate) const MAX_RETAINED_BUFFER_BYTES: usize = 1 << 20;

/// Bound on the bytes that wait behind the newest frame.
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_QUEUED_FRAMES: usize = 4096;
/// Queued frames are joined into one write up to this size.
const WRITE_BATCH_BYTES: usize = 256 << 10;

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    byte_count: usize,
    /// The waker of the connection's task; `None` without a connection.
    waker: Option<Waker>,
}

impl Queue {
    fn pop_frame(&mut self) -> Option<Frame> {
        self.frames
            .pop_front()
            .inspect(|frame| self.byte_count -= frame.estimate_bytes())
    }
}

struct Writer {
    stream: Pin<Box<dyn AsyncWrite + Send>>,
    waker: Waker,
    buffer: Vec<u8>,
    written_bytes: usize,
    error: Option<io::Error>,
}

pub(crate) struct FrameSender {
    queue: Mutex<Queue>,
    writer: Mutex<Option<Writer>>,
    counters: Arc<Counters>,
    protocol_version: AtomicU16,
}

/// Detaches the connection from its sender when dropped.
struct Attachment<'a>(&'a FrameSender);

impl Drop for Attachment<'_> {
    fn drop(&mut self) {
        self.0.queue.lock().waker = None;
        *self.0.writer.lock() = None;
    }
}

impl FrameSender {
    pub(crate) fn new(counters: Arc<Counters>, protocol_version: u16) -> Self {
        Self {
            queue: Mutex::default(),
            writer: Mutex::default(),
            counters,
            protocol_version: protocol_version.into(),
        }
    }

    pub(crate) fn set_protocol_version(&self, protocol_version: u16) {
        self.protocol_version
            .store(protocol_version, Ordering::Relaxed);
    }

    /// Queues `frame`, dropping the oldest frames beyond the bounds. Without a connection only the
    /// newest frame is kept: its acknowledgement makes the link layer resend the rest as soon as
    /// the peer connects.
    pub(crate) fn queue_frame(&self, frame: Frame) {
        let mut queue = self.queue.lock();
        let frame_limit = if queue.waker.is_some() {
            MAX_QUEUED_FRAMES
        } else {
            1
        };
        while queue.frames.len() >= frame_limit || queue.byte_count > MAX_QUEUED_BYTES {
            queue.pop_frame();
            self.counters.dropped_frames.add(1);
        }
        queue.byte_count += frame.estimate_bytes();
        queue.frames.push_back(frame);
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.queue.lock().byte_count
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.queue.lock().waker.is_some()
    }

    /// Makes the connection's task write the queued frames.
    pub(crate) fn wake_task(&self) {
        let waker = self.queue.lock().waker.clone();
        waker.into_iter().for_each(Waker::wake);
    }

    /// Writes the queued frames on this thread, unless another thread is writing.
    pub(crate) fn write_frames(&self) {
        while let Some(mut guard) = self.writer.try_lock() {
            let Some(writer) = guard.as_mut().filter(|writer| writer.error.is_none()) else {
                return;
            };
            match self.poll_write(writer) {
                Poll::Pending => return,
                Poll::Ready(Ok(())) => drop(guard),
                Poll::Ready(Err(error)) => {
                    writer.error = Some(error);
                    return writer.waker.wake_by_ref();
                }
            }
            // A thread that queued a frame and failed `try_lock` relies on this check.
            if self.queue.lock().frames.is_empty() {
                return;
            }
        }
    }

    /// Attaches `stream` to the sender until a write fails.
    pub(crate) async fn run_writer(&self, stream: impl AsyncWrite + Send + 'static) -> io::Error {
        let waker = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        let _attachment = Attachment(self);
        self.queue.lock().waker = Some(waker.clone());
        *self.writer.lock() = Some(Writer {
            stream: Box::pin(stream),
            waker,
            buffer: Vec::new(),
            written_bytes: 0,
            error: None,
        });
        std::future::poll_fn(|_| {
            // Waiting for the lock ensures that a wakeup is not spent while another thread writes.
            let error = self
                .writer
                .lock()
                .as_mut()
                .and_then(|writer| writer.error.take());
            if error.is_none() {
                self.write_frames();
            }
            error.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// Returns `Ready` once the queue is empty and the socket has accepted every byte.
    fn poll_write(&self, writer: &mut Writer) -> Poll<io::Result<()>> {
        let waker = writer.waker.clone();
        let mut context = Context::from_waker(&waker);
        while writer.written_bytes < writer.buffer.len() || self.refill_buffer(writer) {
            let rest = &writer.buffer[writer.written_bytes..];
            match ready!(writer.stream.as_mut().poll_write(&mut context, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => writer.written_bytes += byte_count,
            }
        }
        writer.stream.as_mut().poll_flush(&mut context)
    }

    /// Encodes queued frames into the buffer and returns whether there were any.
    fn refill_buffer(&self, writer: &mut Writer) -> bool {
        let mut buffer = std::mem::take(&mut writer.buffer);
        buffer.clear();
        buffer.shrink_to(MAX_RETAINED_BUFFER_BYTES);
        while buffer.len() < WRITE_BATCH_BYTES {
            let Some(frame) = self.queue.lock().pop_frame() else {
                break;
            };
            let start = buffer.len();
            buffer.extend_from_slice(&[0; PREFIX_BYTES]);
            buffer = frame.encode_for(self.protocol_version.load(Ordering::Relaxed), buffer);
            let length = buffer.len() - start - PREFIX_BYTES;
            if length > MAX_FRAME_BYTES {
                tracing::error!(
                    length,
                    limit = MAX_FRAME_BYTES,
                    "dropping an oversized frame"
                );
                self.counters.dropped_frames.add(1);
                buffer.truncate(start);
            } else {
                buffer[start..][..PREFIX_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
                self.counters.sent_frames.add(1);
            }
        }
        self.counters.sent_bytes.add(buffer.len());
        (writer.buffer, writer.written_bytes) = (buffer, 0);
        !writer.buffer.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_queue_drops_the_oldest_frames() {
        let sender = FrameSender::new(Arc::default(), kiroa_types::PROTOCOL_VERSION);
        let queue_frames = |count| {
            for sequence in 0..count {
                sender.queue_frame(Frame {
                    sequence: Some(sequence),
                    ..Frame::default()
                });
            }
            let queue = sender.queue.lock();
            (
                queue.frames.len(),
                queue.frames.back().and_then(|frame| frame.sequence),
            )
        };
        assert_eq!(queue_frames(10), (1, Some(9)));
        sender.queue.lock().waker = Some(Waker::noop().clone());
        assert_eq!(queue_frames(10_000), (MAX_QUEUED_FRAMES, Some(9_999)));
    }
}
