//! HTTP/2 connections on which an unread request holds back only its own stream.
//!
//! `h2` closes a connection that buffers too many small frames, and `hyper` returns a frame's flow
//! control credit as soon as it takes the frame. This server takes every frame at once, merges the
//! small ones, and returns their credit when the service reads them.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    BoxError, Router,
    body::{Body, HttpBody},
    extract::Request,
    response::Response,
};
use bytes::Bytes;
use futures::stream;
use h2::{
    Reason, RecvStream, SendStream,
    server::{Builder, SendResponse},
};
use http_body_util::BodyExt;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::mpsc,
    time::timeout,
};
use tower::ServiceExt;

use super::{
    request_buffers::{BufferHandle, BufferPool},
    request_window::{RequestWindow, UnreadBytes},
};

/// Returns the body of `frames`, and the future that fills it. If that future is dropped before the
/// request is complete, or the pool evicts `buffer`, the body ends with an error.
fn buffer_request(
    mut frames: RecvStream,
    buffer: BufferHandle,
    window: Arc<RequestWindow>,
) -> (Body, impl Future<Output = ()>) {
    // The connection's window counts the request until both the body and the future are dropped.
    let (source, unread) = (Arc::new(buffer), Arc::new(UnreadBytes::new(window)));
    let reader_unread = unread.clone();
    let (notifier, mut notifications) = mpsc::channel(1);
    let (buffer, mut flow_control) = (Arc::downgrade(&source), frames.flow_control().clone());
    let chunks = stream::poll_fn(move |context| {
        loop {
            // This poll precedes the read, so a closed channel implies that no frame follows.
            let notification = notifications.poll_recv(context);
            match source.pop_chunk() {
                Poll::Ready(chunk) => {
                    if let Some(Ok(chunk)) = &chunk {
                        reader_unread.remove_bytes(chunk.len() as u32);
                        // This fails only if the closed stream has already returned its credit.
                        flow_control.release_capacity(chunk.len()).ok();
                    }
                    return Poll::Ready(chunk).map_err(BoxError::from);
                }
                Poll::Pending if ready!(notification).is_none() => {
                    return Some(Err(h2::Error::from(Reason::CANCEL).into())).into();
                }
                Poll::Pending => {}
            }
        }
    });
    let receive_frames = async move {
        loop {
            match (frames.data().await, buffer.upgrade()) {
                (Some(Ok(frame)), Some(buffer)) => {
                    unread.add_frame(frame.len() as u32);
                    buffer.push_frame(frame)
                }
                (None, Some(buffer)) => return buffer.complete_body(),
                _ => return,
            }
            notifier.try_send(()).ok();
        }
    };
    (Body::from_stream(chunks), receive_frames)
}

/// A response ends when its client has taken no byte for this long, and so does a connection. An
/// unread response holds memory, and permits that other processes with the same credentials need.
pub(super) const UNREAD_RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// The extension of a response that the client's flow control may not pause, unlike a stream.
#[derive(Clone)]
pub(super) struct WriteTimeout;

/// Waits until `stream` may send some of `byte_count` bytes, and returns how many.
async fn wait_for_capacity(
    stream: &mut SendStream<Bytes>,
    byte_count: usize,
) -> Result<usize, BoxError> {
    stream.reserve_capacity(byte_count);
    while stream.capacity() == 0 {
        let capacity = poll_fn(|context| stream.poll_capacity(context)).await;
        capacity.ok_or("the stream closed before its response was sent")??;
    }
    Ok(stream.capacity().min(byte_count))
}

/// Sends `body` as the client's window permits, until it ends or the client resets `stream`.
async fn send_body(
    mut body: Body,
    mut stream: SendStream<Bytes>,
    has_timeout: bool,
) -> Result<(), BoxError> {
    loop {
        let frame = tokio::select! {
            biased;
            reason = poll_fn(|context| stream.poll_reset(context)) => Err(h2::Error::from(reason?))?,
            frame = body.frame() => frame.transpose()?,
        };
        let Some(frame) = frame else {
            return Ok(stream.send_data(Bytes::new(), true)?);
        };
        let mut data = match frame.into_trailers() {
            Ok(trailers) => return Ok(stream.send_trailers(trailers)?),
            Err(frame) => frame.into_data().unwrap_or_default(),
        };
        while has_timeout && !data.is_empty() {
            let capacity = wait_for_capacity(&mut stream, data.len());
            let byte_count = timeout(UNREAD_RESPONSE_TIMEOUT, capacity).await??;
            stream.send_data(data.split_to(byte_count), false)?;
        }
        if data.is_empty() {
            continue;
        }
        // A larger or earlier reservation would withhold the connection's window from other streams.
        wait_for_capacity(&mut stream, 1).await?;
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
    let has_timeout = head.extensions.get::<WriteTimeout>().is_some();
    let stream = sender.send_response(Response::from_parts(head, ()), body.is_end_stream())?;
    match body.is_end_stream() {
        true => Ok(()),
        false => send_body(body, stream, has_timeout).await,
    }
}

async fn serve_request(
    router: Router,
    request: Request<RecvStream>,
    sender: SendResponse<Bytes>,
    buffer: BufferHandle,
    window: Arc<RequestWindow>,
) {
    let (head, frames) = request.into_parts();
    let (body, receive_frames) = buffer_request(frames, buffer, window);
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
    mut builder: Builder,
    window: RequestWindow,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    pool: &Arc<BufferPool>,
) -> Result<(), h2::Error> {
    let window = Arc::new(window);
    let mut announced_bytes = window.get_byte_count();
    let mut connection_bytes = window.get_connection_byte_count();
    builder.initial_window_size(announced_bytes);
    builder.initial_connection_window_size(connection_bytes);
    let mut connection = builder.handshake(stream).await?;
    let mut poll_request = |context: &mut Context<'_>| {
        window.register_waker(context);
        let target_bytes = window.get_connection_byte_count();
        if std::mem::replace(&mut connection_bytes, target_bytes) != target_bytes {
            connection.set_target_window_size(target_bytes);
        }
        let request = connection.poll_accept(context);
        let window_bytes = window.get_byte_count();
        // The update fails until `poll_accept` has read the acknowledgement of the previous one.
        if window_bytes > announced_bytes
            && connection.set_initial_window_size(window_bytes).is_ok()
        {
            announced_bytes = window_bytes;
            context.waker().wake_by_ref();
        }
        request
    };
    while let Some((request, sender)) = poll_fn(&mut poll_request).await.transpose()? {
        let (router, buffer) = (router.clone(), pool.create_buffer());
        tokio::spawn(serve_request(
            router,
            request,
            sender,
            buffer,
            window.clone(),
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kiroa_api::{HTTP2_REQUEST_WINDOW_BYTES, decode_status};
    use kiroa_protocol::api::ApiError;

    use super::*;
    use crate::api::body_limits::read_chunk;

    /// The default of HTTP/2. With it, `h2` buffers at most 163 frames of 55 bytes.
    const WINDOW_BYTES: usize = 65_535;

    /// Returns both ends of the body of a request that gets no response.
    async fn open_request(pool: Arc<BufferPool>) -> (SendStream<Bytes>, Body) {
        open_request_with_window(pool, WINDOW_BYTES as u32).await
    }

    async fn open_request_with_window(
        pool: Arc<BufferPool>,
        max_window_bytes: u32,
    ) -> (SendStream<Bytes>, Body) {
        open_requests(pool, max_window_bytes, 1).await.remove(0)
    }

    /// Opens `request_count` requests on one connection.
    async fn open_requests(
        pool: Arc<BufferPool>,
        max_window_bytes: u32,
        request_count: usize,
    ) -> Vec<(SendStream<Bytes>, Body)> {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 10);
        let (sender, mut bodies) = mpsc::unbounded_channel();
        let router = Router::new().fallback(async move |body: Body| {
            sender.send(body).unwrap();
            std::future::pending::<()>().await
        });
        tokio::spawn(async move {
            let window = RequestWindow::new(max_window_bytes, max_window_bytes);
            serve_connection(Builder::new(), window, server_stream, router, &pool).await
        });
        let (mut client, connection) = h2::client::Builder::new()
            .max_send_buffer_size(HTTP2_REQUEST_WINDOW_BYTES as usize)
            .handshake(client_stream)
            .await
            .unwrap();
        tokio::spawn(connection);
        let mut requests = Vec::new();
        for _ in 0..request_count {
            let request = Request::post("https://node.kiroa/").body(()).unwrap();
            let (_, stream) = client.send_request(request, false).unwrap();
            requests.push((stream, bodies.recv().await.unwrap()));
        }
        requests
    }

    /// With paused time, a sleep ends only once no task can run.
    async fn wait_until_idle() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn unread_small_frames_keep_their_credit_and_the_connection() {
        let (mut stream, body) = open_request(BufferPool::new(WINDOW_BYTES)).await;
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

    #[tokio::test(start_paused = true)]
    async fn request_gets_the_largest_window_only_at_a_high_rate() {
        let (pool, max_bytes) = (BufferPool::new(usize::MAX), HTTP2_REQUEST_WINDOW_BYTES);
        let (mut stream, body) = open_request_with_window(pool, max_bytes).await;
        stream.reserve_capacity(max_bytes as usize);
        wait_until_idle().await;
        assert_eq!(stream.capacity(), 256 << 10);
        stream
            .send_data(vec![7; max_bytes as usize].into(), false)
            .unwrap();
        wait_until_idle().await;
        // The reset discards the bytes that flow control has kept at the client.
        stream.send_reset(Reason::CANCEL);
        let (mut chunks, mut byte_count) = (body.into_data_stream(), 0);
        while let Ok(Some(chunk)) = read_chunk(&mut chunks).await {
            byte_count += chunk.len();
        }
        assert_eq!(byte_count, max_bytes as usize);
    }

    #[tokio::test(start_paused = true)]
    async fn unread_requests_leave_the_window_of_a_slow_connection_to_another() {
        const BYTE_COUNT: usize = 40_000;
        let pool = BufferPool::new(usize::MAX);
        let mut requests = open_requests(pool, HTTP2_REQUEST_WINDOW_BYTES, 16).await;
        let (mut stream, body) = requests.pop().unwrap();
        let reader = tokio::spawn(body.collect());
        for (stream, _) in &mut requests {
            stream.send_data(vec![7; BYTE_COUNT].into(), false).unwrap();
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        stream.send_data(vec![7; BYTE_COUNT].into(), true).unwrap();
        let body = tokio::time::timeout(Duration::from_secs(1), reader).await;
        assert_eq!(body.unwrap().unwrap().unwrap().to_bytes().len(), BYTE_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn windows_of_concurrent_requests_drain_within_the_ping_timeout() {
        const BYTES_PER_SECOND: usize = 320_000;
        const PING_TIMEOUT_SECONDS: usize = 15;
        let pool = BufferPool::new(usize::MAX);
        let mut requests = open_requests(pool, HTTP2_REQUEST_WINDOW_BYTES, 8).await;
        let frame = Bytes::from(vec![7; BYTES_PER_SECOND / requests.len()]);
        for (stream, _) in &mut requests {
            stream.send_data(frame.clone(), false).unwrap();
            stream.reserve_capacity(1_500_000);
        }
        wait_until_idle().await;
        let credit_bytes: usize = requests.iter().map(|(stream, _)| stream.capacity()).sum();
        let queue_seconds = credit_bytes / BYTES_PER_SECOND;
        assert!(
            queue_seconds < PING_TIMEOUT_SECONDS,
            "a ping can queue for {queue_seconds} s"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn response_with_a_write_timeout_is_dropped_only_if_it_gets_no_credit() {
        for (pause, is_complete) in [(9, true), (11, false)] {
            let data = Bytes::from(vec![7; 10 * WINDOW_BYTES]);
            let response = Arc::new(parking_lot::Mutex::new(Some(data.clone())));
            let router = Router::new().fallback(async move || {
                (
                    axum::Extension(WriteTimeout),
                    response.lock().take().unwrap(),
                )
            });
            let (client_stream, server_stream) = tokio::io::duplex(1 << 10);
            tokio::spawn(async move {
                let (window, pool) = (RequestWindow::new(1 << 16, 1 << 16), BufferPool::new(0));
                serve_connection(Builder::new(), window, server_stream, router, &pool).await
            });
            let (mut client, connection) = h2::client::handshake(client_stream).await.unwrap();
            tokio::spawn(connection);
            let request = Request::post("https://node.kiroa/").body(()).unwrap();
            let (response, _) = client.send_request(request, true).unwrap();
            let (mut frames, mut byte_count) = (response.await.unwrap().into_body(), 0);
            tokio::time::sleep(Duration::from_secs(pause)).await;
            assert_eq!(data.is_unique(), !is_complete);
            while let Some(Ok(frame)) = frames.data().await {
                byte_count += frame.len();
                frames.flow_control().release_capacity(frame.len()).ok();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(byte_count == data.len(), is_complete);
        }
    }

    #[tokio::test]
    async fn body_of_a_cancelled_request_ends_with_an_error() {
        let (mut stream, body) = open_request(BufferPool::new(WINDOW_BYTES)).await;
        stream.send_reset(Reason::CANCEL);
        body.collect().await.unwrap_err();
    }

    #[tokio::test(start_paused = true)]
    async fn largest_unread_request_of_all_connections_gets_busy_above_the_limit_p5() {
        let (pool, mut requests) = (BufferPool::new(60_000), Vec::new());
        for byte_count in [20_000, 30_000, 10_000, 1] {
            let (mut stream, body) = open_request(pool.clone()).await;
            stream.send_data(vec![7; byte_count].into(), true).unwrap();
            wait_until_idle().await;
            requests.push((byte_count, stream, body));
        }
        let (_, _stream, largest) = requests.remove(1);
        let status = read_chunk(&mut largest.into_data_stream()).await.err();
        let error = status.as_ref().and_then(decode_status);
        assert!(
            matches!(error, Some(ApiError::Busy { limit: 60_000, .. })),
            "{error:?}"
        );
        for (byte_count, _stream, body) in requests {
            assert_eq!(body.collect().await.unwrap().to_bytes().len(), byte_count);
        }
    }
}
