//! Accepting connections, and bounding how long a client can keep one.

use std::{
    convert::Infallible,
    io::{self, IoSlice},
    mem,
    net::SocketAddr,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{Router, extract::ConnectInfo};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpListener,
    sync::{Notify, Semaphore, watch},
    time::{Sleep, sleep, timeout},
};
use tower::ServiceExt;

const MAX_CONNECTIONS: usize = 1024;
/// Bounds a request's head, and the pipelined requests that are read ahead.
const BUFFER_BYTES: usize = 128 << 10;
/// For each wait for the client: for a request's head, for it to read a whole response, and for the
/// rest of a refused body.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
/// A client that sends nothing for this long after the last response has no body left.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Fails the writes of a response that is not flushed [`CLIENT_TIMEOUT`] after the first of them
/// blocked. A timeout of each write would let a client keep it by reading a few bytes at a time.
struct WriteDeadline<S> {
    stream: S,
    timer: Option<Pin<Box<Sleep>>>,
}

impl<S: AsyncRead + Unpin> AsyncRead for WriteDeadline<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WriteDeadline<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        if result.is_ready() {
            return result;
        }
        let timer = (self.timer).get_or_insert_with(|| Box::pin(sleep(CLIENT_TIMEOUT)));
        ready!(timer.as_mut().poll(context));
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }

    /// Otherwise hyper would copy a body, which would release its reservation before it is written.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.timer = None;
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Serves `stream` until its end. Once `is_full` is set, its current request is the last one.
async fn serve_connection(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: SocketAddr,
    router: Router,
    mut is_full: watch::Receiver<bool>,
) -> hyper::Result<()> {
    let first_request = Notify::new();
    let service = hyper::service::service_fn(|mut request| {
        first_request.notify_one();
        request.extensions_mut().insert(ConnectInfo(peer));
        router.clone().oneshot(request)
    });
    let io = TokioIo::new(WriteDeadline {
        stream: &mut stream,
        timer: None,
    });
    {
        let mut builder = http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(CLIENT_TIMEOUT)
            .max_buf_size(BUFFER_BYTES);
        let mut connection = pin!(builder.serve_connection(io, service));
        let wait_until_full = async {
            first_request.notified().await;
            is_full.wait_for(|&it| it).await.ok();
        };
        tokio::select! {
            result = &mut connection => result?,
            () = wait_until_full => {
                connection.as_mut().graceful_shutdown();
                connection.await?;
            }
        }
    }
    // A close with unread input resets the connection, and a client that is still sending a refused
    // body then loses the response (RFC 9112, section 9.6).
    let discard_input = async {
        let mut buffer = vec![0; 16 << 10];
        while let Ok(Ok(1..)) = timeout(LINGER_TIMEOUT, stream.read(&mut buffer)).await {}
    };
    timeout(CLIENT_TIMEOUT, discard_input).await.ok();
    Ok(())
}

/// While a client waits for one of the [`MAX_CONNECTIONS`], no other is kept alive.
pub(super) async fn accept_connections(listener: TcpListener, router: Router) -> Infallible {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let is_full = watch::Sender::new(false);
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(connection) => connection,
            Err(cause) => {
                tracing::warn!(%cause, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let set_full = |value| is_full.send_if_modified(|it| mem::replace(it, value) != value);
        set_full(permits.available_permits() == 0);
        let permit = permits.clone().acquire_owned().await;
        set_full(false);
        stream.set_nodelay(true).ok();
        let connection = serve_connection(stream, peer, router.clone(), is_full.subscribe());
        tokio::spawn(async move {
            if let Err(cause) = connection.await {
                tracing::debug!(%peer, %cause, "a connection failed");
            }
            drop(permit);
        });
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::{
        io::{AsyncWriteExt, DuplexStream, duplex},
        task::JoinHandle,
        time::Instant,
    };

    use super::*;
    use crate::{budget::Budget, server::budgets::encode_response};

    const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nHost: a\r\n\r\n";
    const RESPONSE_BYTES: usize = 50_000;
    const SOCKET_BYTES: usize = 1000;

    /// A connection on virtual time, whose responses take all of `budget`.
    struct Fixture {
        client: DuplexStream,
        server: JoinHandle<hyper::Result<()>>,
        budget: Arc<Budget>,
        is_full: watch::Sender<bool>,
    }

    impl Fixture {
        fn new() -> Self {
            let budget = Arc::new(Budget::new(RESPONSE_BYTES as u32));
            let shared_budget = budget.clone();
            let create_response = async move || {
                let permit = shared_budget.reserve(RESPONSE_BYTES).await;
                encode_response("a".repeat(RESPONSE_BYTES) + "z", permit)
            };
            let router = Router::new().route("/", get(create_response));
            let ((client, stream), is_full) = (duplex(SOCKET_BYTES), watch::Sender::new(false));
            let peer = ([127, 0, 0, 1], 1).into();
            let server = serve_connection(stream, peer, router, is_full.subscribe());
            Self {
                client,
                server: tokio::spawn(server),
                budget,
                is_full,
            }
        }

        /// Sends a request, and reads its whole response after `delay`.
        async fn exchange_messages(&mut self, delay: Duration) {
            self.client.write_all(REQUEST).await.unwrap();
            sleep(delay).await;
            let mut response = Vec::new();
            while !response.ends_with(b"z\"") {
                assert_ne!(self.client.read_buf(&mut response).await.unwrap(), 0);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn unread_or_trickled_response_keeps_its_reservation_only_until_the_deadline() {
        for read_count in [0, 5] {
            let (mut fixture, start) = (Fixture::new(), Instant::now());
            fixture.client.write_all(REQUEST).await.unwrap();
            fixture.client.read_u8().await.unwrap();
            for _ in 0..read_count {
                sleep(CLIENT_TIMEOUT / 6).await;
                let buffer = &mut [0; SOCKET_BYTES];
                fixture.client.read_exact(buffer).await.unwrap();
            }
            let permit = timeout(CLIENT_TIMEOUT * 2, fixture.budget.reserve(1)).await;
            assert!(permit.is_ok());
            assert_eq!(start.elapsed().as_secs(), CLIENT_TIMEOUT.as_secs());
            assert!(fixture.server.await.unwrap().is_err());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn each_response_has_its_own_deadline() {
        let mut fixture = Fixture::new();
        for _ in 0..3 {
            fixture.exchange_messages(CLIENT_TIMEOUT * 2 / 3).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn full_gateway_answers_one_request_of_a_connection_and_closes_it() {
        let mut fixture = Fixture::new();
        fixture.is_full.send_replace(true);
        sleep(CLIENT_TIMEOUT / 2).await;
        fixture.exchange_messages(Duration::from_secs(1)).await;
        let result = timeout(LINGER_TIMEOUT * 2, fixture.server).await;
        result.unwrap().unwrap().unwrap();
    }
}
