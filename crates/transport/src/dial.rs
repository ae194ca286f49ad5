//! Resolves a node's name and opens TCP connections to it.

use std::{io, net::SocketAddr, pin::Pin, sync::Arc, time::Duration};

use kiroa_config::NodeAddress;
use kiroa_protocol::Backoff;
use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    sync::watch,
    task::JoinHandle,
    time::{Instant, sleep, sleep_until, timeout},
};

/// The least time that one address gets to accept a connection.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The first interval between the starts of two attempts to reach a peer that is down.
const MIN_REDIAL_INTERVAL: Duration = Duration::from_millis(50);
/// The last one. A peer that starts requests a dial, so this delays only one whose request is lost.
const MAX_REDIAL_INTERVAL: Duration = Duration::from_secs(4);
/// Above the time in which the system's resolver tries three name servers twice.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(40);
/// Interval between name lookups while a peer is down.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

type Lookup = Pin<Box<dyn Future<Output = io::Result<Vec<SocketAddr>>> + Send>>;

/// The results of the lookups so far.
#[derive(Clone, Default)]
struct Resolution {
    /// From the last successful lookup, in the order in which they are tried.
    addresses: Vec<SocketAddr>,
    /// The error of the last lookup.
    error: Option<String>,
}

/// Connects to one address. It remembers the last result of the lookup, so a slow or failed one does
/// not delay a reconnect. Each attempt starts a new lookup, which outlives that attempt.
pub struct Dialer {
    address: NodeAddress,
    resolve: Box<dyn Fn() -> Lookup + Send + Sync>,
    resolution: Arc<watch::Sender<Resolution>>,
    lookup_task: Mutex<Option<JoinHandle<()>>>,
}

impl Dialer {
    /// Creates a dialer for `address`, without resolving it.
    pub fn new(address: NodeAddress) -> Self {
        let target = (address.host.clone(), address.port);
        Self::with_resolver(address, move || {
            let lookup = tokio::net::lookup_host(target.clone());
            Box::pin(async { Ok(lookup.await?.collect()) })
        })
    }

    fn with_resolver(
        address: NodeAddress,
        resolve: impl Fn() -> Lookup + Send + Sync + 'static,
    ) -> Self {
        Self {
            address,
            resolve: Box::new(resolve),
            resolution: Arc::default(),
            lookup_task: Mutex::default(),
        }
    }

    /// Starts a lookup, unless one is running or ended within [`LOOKUP_INTERVAL`]. Logs the first of
    /// consecutive failures.
    fn start_lookup(&self) {
        let mut task = self.lookup_task.lock();
        if task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let (lookup, address) = ((self.resolve)(), self.address.clone());
        let resolution = self.resolution.clone();
        *task = Some(tokio::spawn(async move {
            let result = timeout(LOOKUP_TIMEOUT, lookup).await;
            resolution.send_modify(|it| match result.map_err(io::Error::from).flatten() {
                Ok(mut addresses) => {
                    let get_rank = |new: &_| it.addresses.iter().position(|old| old == new);
                    addresses.sort_by_key(get_rank);
                    (it.addresses, it.error) = (addresses, None);
                }
                Err(error) => {
                    if it.error.replace(error.to_string()).is_none() {
                        tracing::warn!(%address, %error, "cannot resolve a peer's host name");
                    }
                }
            });
            sleep(LOOKUP_INTERVAL).await;
        }));
    }

    /// Waits until the first lookup has ended, with any result.
    pub async fn wait_for_lookup(&self) {
        let has_result = |it: &Resolution| !it.addresses.is_empty() || it.error.is_some();
        if !has_result(&self.resolution.borrow()) {
            self.start_lookup();
            drop(self.resolution.subscribe().wait_for(has_result).await);
        }
    }

    /// Tries each address of the name once. They share `total_timeout`, which excludes the lookup.
    /// Returns the socket with its address.
    pub async fn connect_once(
        &self,
        total_timeout: Duration,
    ) -> io::Result<(TcpStream, SocketAddr)> {
        self.start_lookup();
        self.wait_for_lookup().await;
        let Resolution { addresses, error } = self.resolution.borrow().clone();
        let mut error = io::Error::other(error.unwrap_or_default());
        for &address in &addresses {
            let limit = CONNECT_TIMEOUT.max(total_timeout / addresses.len() as u32);
            let result = timeout(limit, TcpStream::connect(address)).await;
            match result.map_err(io::Error::from).flatten() {
                Ok(stream) => return Ok((stream, address)),
                Err(cause) => error = cause,
            }
            self.demote_address(address);
        }
        Err(error)
    }

    /// Makes `address` the last that is tried, because the node was not found there.
    pub fn demote_address(&self, address: SocketAddr) {
        (self.resolution).send_modify(|it| it.addresses.sort_by_key(|&other| other == address));
    }

    /// Retries with backoff until the peer accepts a connection.
    pub(crate) async fn connect_socket(
        &self,
        record_failure: impl Fn(),
    ) -> (TcpStream, SocketAddr) {
        let mut backoff = Backoff::new(rand::random());
        loop {
            let started_at = Instant::now();
            let interval = backoff.compute_delay(MIN_REDIAL_INTERVAL, MAX_REDIAL_INTERVAL);
            let result = self.connect_once(CONNECT_TIMEOUT).await;
            match result.inspect_err(|_| record_failure()) {
                Ok(connection) => return connection,
                // A refusal shows that no process listens. Any other failure may be the network's,
                // whose end nobody reports.
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                    sleep(interval).await
                }
                Err(_) => sleep_until(started_at + interval.min(CONNECT_TIMEOUT)).await,
            }
            backoff.advance();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const TEST_TIMEOUT: Duration = Duration::from_secs(30);

    /// `resolve` gets the number of earlier lookups, and the addresses of two listeners.
    async fn create_dialer<F>(
        resolve: impl Fn(usize, [SocketAddr; 2]) -> F + Send + Sync + 'static,
    ) -> (Dialer, [TcpListener; 2])
    where
        F: Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
    {
        let address = NodeAddress {
            host: "peer.invalid".to_owned(),
            port: 1,
        };
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (listeners, attempts) = ([bind().await, bind().await], Mutex::new(0..));
        let addresses = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let resolve = move || Box::pin(resolve(attempts.lock().next().unwrap(), addresses)) as _;
        (Dialer::with_resolver(address, resolve), listeners)
    }

    #[tokio::test]
    async fn lookup_slower_than_the_connect_timeout_connects_and_is_not_needed_again() {
        let (dialer, _listeners) = create_dialer(async |attempt, addresses| {
            sleep(if attempt == 0 {
                CONNECT_TIMEOUT * 3 / 2
            } else {
                Duration::MAX
            })
            .await;
            Ok(vec![addresses[0]])
        })
        .await;
        dialer.connect_once(CONNECT_TIMEOUT).await.unwrap();
        sleep(2 * LOOKUP_INTERVAL).await;
        timeout(TEST_TIMEOUT, dialer.connect_socket(|| ()))
            .await
            .unwrap();
    }

    #[tokio::test]
    async fn changed_name_is_resolved_while_its_old_address_accepts_connections() {
        let (dialer, listeners) = create_dialer(async |attempt, addresses| {
            sleep(MIN_REDIAL_INTERVAL).await;
            Ok(vec![addresses[attempt.min(1)]])
        })
        .await;
        let reach_new_address = async {
            while dialer.connect_socket(|| ()).await.1 != listeners[1].local_addr().unwrap() {
                drop(listeners[0].accept().await);
                sleep(MIN_REDIAL_INTERVAL).await;
            }
        };
        timeout(TEST_TIMEOUT, reach_new_address).await.unwrap();
    }

    #[tokio::test]
    async fn demoted_address_is_tried_last_even_after_another_lookup() {
        let (dialer, listeners) = create_dialer(async |_, addresses| Ok(addresses.into())).await;
        dialer.demote_address(dialer.connect_socket(|| ()).await.1);
        for _ in 0..3 {
            assert_eq!(
                dialer.connect_socket(|| ()).await.1,
                listeners[1].local_addr().unwrap()
            );
            sleep(LOOKUP_INTERVAL * 3 / 4).await;
        }
    }

    #[derive(Clone, Default)]
    struct LogBuffer(Arc<Mutex<Vec<u8>>>);

    impl io::Write for LogBuffer {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0.lock().write(bytes)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    #[tokio::test]
    async fn failed_lookups_are_logged_once_and_repeated() {
        let log = LogBuffer::default();
        let writer = log.clone();
        let subscriber = tracing_subscriber::fmt().with_writer(move || writer.clone());
        let _guard = tracing::subscriber::set_default(subscriber.finish());
        let (dialer, _listeners) = create_dialer(async |attempt, addresses| match attempt {
            0 | 1 => Err(io::Error::other("no such host")),
            _ => Ok(vec![addresses[0]]),
        })
        .await;
        timeout(TEST_TIMEOUT, dialer.connect_socket(|| ()))
            .await
            .unwrap();
        let text = String::from_utf8(log.0.lock().clone()).unwrap();
        assert_eq!(text.lines().count(), 1, "{text}");
        assert!(text.contains("peer.invalid") && text.contains("no such host"));
    }
}
