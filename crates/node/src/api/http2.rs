//! HTTP/2 connections on which an unread request holds back only its own stream.
//!
//! `h2` closes a connection that buffers too many small frames, and `hyper` returns a frame's flow
//! control credit as soon as it takes the frame. This server takes every frame at once, merges the
//! small ones, and returns their credit when the service reads them.

use std::{collections::VecDeque, future::poll_fn, sync::Arc};

use axum::{
    BoxError, Router,
    body::{Body, HttpBody},
    extract::Request,
    response::Response,
};
use bytes::{Bytes, BytesMut};
use futures::stream;
use h2::{
    Reason, RecvStream, SendStream,
    server::{Builder, SendResponse},
};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::mpsc,
};
use tower::ServiceExt;

/// Frames below this size are copied into chunks of at least this size while they are unread.
const MIN_CHUNK_BYTES: usize = 4 << 10;

/// The received and unread part of a request body. The stream's window bounds its bytes.
#[derive(Default)]
struct RequestBuffer {
    chunks: VecDeque<Bytes>,
    /// The small frames that follow `chunks`.
    tail: BytesMut,
    /// Whether the client has ended the body without an error.
    is_complete: bool,
}

impl RequestBuffer {
    fn push_frame(&mut self, frame: Bytes) {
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
        self.chunks.pop_front()
    }
}

/// Returns the body of `frames`, and the future that fills it. If that future is dropped before the
/// request is complete, the body ends with an error.
fn buffer_request(mut frames: RecvStream) -> (Body, impl Future<Output = ()>) {
    let buffer = Arc::new(Mutex::new(RequestBuffer::default()));
    let (notifier, mut notifications) = mpsc::channel(1);
    let (source, mut flow_control) = (buffer.clone(), frames.flow_control().clone());
    let chunks = stream::poll_fn(move |context| {
        loop {
            // This poll precedes the read, so a closed channel implies that the buffer is final.
            let notification = notifications.poll_recv(context);
            let chunk = source.lock().pop_chunk();
            if let Some(chunk) = chunk {
                // This fails only if the closed stream has already returned its credit.
                flow_control.release_capacity(chunk.len()).ok();
                return Some(Ok(chunk)).into();
            }
            if std::task::ready!(notification).is_none() {
                let is_cancelled = !source.lock().is_complete;
                return (is_cancelled.then(|| Err(h2::Error::from(Reason::CANCEL)))).into();
            }
        }
    });
    let receive_frames = async move {
        while let Some(frame) = frames.data().await {
            match frame {
                Ok(frame) if !notifier.is_closed() => buffer.lock().push_frame(frame),
                _ => return,
            }
            notifier.try_send(()).ok();
        }
        buffer.lock().is_complete = true;
    };
    (Body::from_stream(chunks), receive_frames)
}

/// Sends `body` as the client's window permits, until it ends or the client resets `stream`.
async fn send_body(mut body: Body, mut stream: SendStream<Bytes>) -> Result<(), BoxError> {
    loop {
        let frame = tokio::select! {
            biased;
            reason = poll_fn(|context| stream.poll_reset(context)) => Err(h2::Error::from(reason?))?,
            frame = body.frame() => frame.transpose()?,
        };
        let Some(frame) = frame else {
            return Ok(stream.send_data(Bytes::new(), true)?);
        };
        let data = match frame.into_trailers() {
            Ok(trailers) => return Ok(stream.send_trailers(trailers)?),
            Err(frame) => frame.into_data().unwrap_or_default(),
        };
        if data.is_empty() {
            continue;
        }
        // A larger or earlier reservation would withhold the connection's window from other streams.
        stream.reserve_capacity(1);
        while stream.capacity() == 0 {
            let capacity = poll_fn(|context| stream.poll_capacity(context)).await;
            capacity.ok_or("the stream closed before its response was sent")??;
        }
        stream.send_data(data, false)?;
    }
}

async fn send_response(
    router: Router,
    request: Request,
    mut sender: SendResponse<Bytes>,
) -> Result<(), BoxError> {
    let response = tokio::select! {
        biased;
        response = router.oneshot(request) => response?,
        reason = poll_fn(|context| sender.poll_reset(context)) => Err(h2::Error::from(reason?))?,
    };
    let (head, body) = response.into_parts();
    let stream = sender.send_response(Response::from_parts(head, ()), body.is_end_stream())?;
    match body.is_end_stream() {
        true => Ok(()),
        false => send_body(body, stream).await,
    }
}

async fn serve_request(router: Router, request: Request<RecvStream>, sender: SendResponse<Bytes>) {
    let (head, frames) = request.into_parts();
    let (body, receive_frames) = buffer_request(frames);
    let receive_request = async {
        receive_frames.await;
        std::future::pending().await
    };
    let result = tokio::select! {
        biased;
        result = receive_request => result,
        result = send_response(router, Request::from_parts(head, body), sender) => result,
    };
    if let Err(error) = result {
        tracing::trace!(%error, "HTTP/2 stream ended before its response");
    }
}

/// Serves each request of `stream` on its own task, until the connection ends.
pub(super) async fn serve_connection(
    builder: &Builder,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
) -> Result<(), h2::Error> {
    let mut connection = builder.handshake(stream).await?;
    while let Some((request, sender)) = connection.accept().await.transpose()? {
        tokio::spawn(serve_request(router.clone(), request, sender));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// The default of HTTP/2. With it, `h2` buffers at most 163 frames of 55 bytes.
    const WINDOW_BYTES: usize = 65_535;

    /// Returns both ends of the body of a request that gets no response.
    async fn open_request() -> (SendStream<Bytes>, Body) {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 10);
        let (sender, mut bodies) = mpsc::unbounded_channel();
        let router = Router::new().fallback(async move |body: Body| {
            sender.send(body).unwrap();
            std::future::pending::<()>().await
        });
        tokio::spawn(async { serve_connection(&Builder::new(), server_stream, router).await });
        let (mut client, connection) = h2::client::handshake(client_stream).await.unwrap();
        tokio::spawn(connection);
        let request = Request::post("https://node.kiroa/").body(()).unwrap();
        let (_, stream) = client.send_request(request, false).unwrap();
        (stream, bodies.recv().await.unwrap())
    }

    /// With paused time, a sleep ends only once no task can run.
    async fn wait_until_idle() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn unread_small_frames_keep_their_credit_and_the_connection() {
        let (mut stream, body) = open_request().await;
        let expected = Bytes::from_iter((0..WINDOW_BYTES).map(|index| index as u8));
        for frame in expected.chunks(55) {
            stream.send_data(expected.slice_ref(frame), false).unwrap();
            wait_until_idle().await;
        }
        stream.reserve_capacity(1);
        wait_until_idle().await;
        assert_eq!(stream.capacity(), 0);
        let reader = tokio::spawn(body.collect());
        wait_until_idle().await;
        assert_eq!(stream.capacity(), 1);
        stream.send_data(Bytes::new(), true).unwrap();
        assert_eq!(reader.await.unwrap().unwrap().to_bytes(), expected);
    }

    #[tokio::test]
    async fn body_of_a_cancelled_request_ends_with_an_error() {
        let (mut stream, body) = open_request().await;
        stream.send_reset(Reason::CANCEL);
        body.collect().await.unwrap_err();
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
