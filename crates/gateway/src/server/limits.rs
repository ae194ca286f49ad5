//! The limits on rates and on the duration of a request.

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    num::NonZeroU32,
    sync::Arc,
    time::Duration,
};

use axum::{
    extract::{ConnectInfo, Request, State},
    http::StatusCode,
    middleware::Next,
    response::Response,
};
use governor::{DefaultKeyedRateLimiter, Quota};
use tokio::time::{sleep, timeout};

use super::{Gateway, HttpError};

pub(super) const MAX_BODY_BYTES: usize = 2 << 20;
/// The largest `wait_ms`.
pub(super) const MAX_WAIT: Duration = Duration::from_secs(10);
/// Includes the arrival of the body, and `wait_ms`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// What one IP address may send in a second, and also in one burst.
#[derive(Clone, Copy, Debug)]
pub struct RateLimits {
    /// Requests of any kind.
    pub requests_per_second: NonZeroU32,
    /// Transactions that are submitted, or asked for in pages.
    pub transactions_per_second: NonZeroU32,
}

pub(super) struct RateLimiter {
    limits: RateLimits,
    requests: DefaultKeyedRateLimiter<IpAddr>,
    transactions: DefaultKeyedRateLimiter<IpAddr>,
}

fn report_excess(client: IpAddr, limit: NonZeroU32, unit: &str) -> HttpError {
    let message = format!("{client} is above the limit of {limit} {unit} a second");
    HttpError::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message)
}

impl RateLimiter {
    pub(super) fn new(limits: RateLimits) -> Self {
        let create_limiter = |rate| governor::RateLimiter::keyed(Quota::per_second(rate));
        Self {
            limits,
            requests: create_limiter(limits.requests_per_second),
            transactions: create_limiter(limits.transactions_per_second),
        }
    }

    pub(super) fn admit_transactions(&self, client: IpAddr, count: usize) -> Result<(), HttpError> {
        let limit = self.limits.transactions_per_second;
        let Some(count) = NonZeroU32::new(count as u32) else {
            return Ok(());
        };
        match self.transactions.check_key_n(&client, count) {
            Ok(result) => result.map_err(|_| report_excess(client, limit, "transactions")),
            Err(_) => Err(HttpError::invalid_request(format!(
                "the request is for {count} transactions, above the limit of {limit} a second"
            ))),
        }
    }

    /// Charges a read of `count` transactions, or as many as the limit ever permits at once, and
    /// returns that number.
    pub(super) fn admit_read(&self, client: IpAddr, count: usize) -> Result<usize, HttpError> {
        let count = count.min(self.limits.transactions_per_second.get() as usize);
        self.admit_transactions(client, count).map(|()| count)
    }

    pub(super) async fn remove_idle_clients(&self) -> Infallible {
        loop {
            sleep(CLEANUP_INTERVAL).await;
            self.requests.retain_recent();
            self.transactions.retain_recent();
        }
    }
}

pub(super) async fn limit_request(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let limiter = &gateway.limiter;
    if limiter.requests.check_key(&peer.ip()).is_err() {
        let limit = limiter.limits.requests_per_second;
        return Err(report_excess(peer.ip(), limit, "requests"));
    }
    let response = timeout(REQUEST_TIMEOUT, next.run(request)).await;
    response.map_err(|_| {
        let message = format!("the request did not end within {REQUEST_TIMEOUT:?}");
        HttpError::new(StatusCode::SERVICE_UNAVAILABLE, "timeout", message)
    })
}
