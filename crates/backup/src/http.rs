//! An HTTP client for a bucket, whose timeout counts from the last transferred bytes.
//!
//! The client of `object_store` limits the duration of a whole request and begins an upload again
//! after that, so a slow link never completes a large object.

use std::{convert::Infallible, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService,
    },
};
use reqwest::{Certificate, ClientBuilder, NoProxy, Proxy};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

/// An upload shows its progress in steps of this size.
const FRAME_BYTES: usize = 16 << 10;

/// Creates clients that take [`ClientConfigKey::Timeout`] as the longest time without progress.
#[derive(Debug)]
pub(crate) struct ProgressConnector;

#[derive(Debug)]
struct ProgressClient {
    client: reqwest::Client,
    idle_timeout: Duration,
}

impl ProgressClient {
    fn new(
        options: &ClientOptions,
        builder: ClientBuilder,
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        use ClientConfigKey as Key;
        let get_text = |key| options.get_config_value(&key);
        let get_duration =
            |key| get_text(key).map_or(Ok(Duration::MAX), |text| humantime::parse_duration(&text));
        let is_enabled = |key| {
            let text = get_text(key).unwrap_or_default().to_ascii_lowercase();
            matches!(&*text, "1" | "true" | "on" | "yes" | "y")
        };
        let mut builder = builder
            .user_agent(concat!("kiroa/", env!("CARGO_PKG_VERSION")))
            .http1_only()
            .https_only(!is_enabled(Key::AllowHttp))
            .tls_danger_accept_invalid_certs(is_enabled(Key::AllowInvalidCertificates))
            .connect_timeout(get_duration(Key::ConnectTimeout)?);
        if let Some(url) = get_text(Key::ProxyUrl) {
            let excludes = get_text(Key::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
            builder = builder.proxy(Proxy::all(url)?.no_proxy(excludes));
            if let Some(text) = get_text(Key::ProxyCaCertificate) {
                builder = builder.tls_certs_merge([Certificate::from_pem(text.as_bytes())?]);
            }
        }
        Ok(Self {
            client: builder.build()?,
            idle_timeout: get_duration(Key::Timeout)?,
        })
    }
}

impl HttpConnector for ProgressConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // A host without CA certificates can still reach a plaintext endpoint.
        let client = ProgressClient::new(options, ClientBuilder::new())
            .or_else(|_| ProgressClient::new(options, ClientBuilder::new().tls_certs_only([])))
            .map_err(|source| object_store::Error::Generic {
                store: "HTTP client",
                source,
            });
        client.map(HttpClient::new)
    }
}

/// The kind decides whether the store repeats the request.
fn convert_error(error: reqwest::Error) -> HttpError {
    let kind = match &error {
        error if error.is_builder() => HttpErrorKind::Unknown,
        error if error.is_connect() => HttpErrorKind::Connect,
        _ => HttpErrorKind::Interrupted,
    };
    HttpError::new(kind, error.without_url())
}

fn report_timeout(error: tokio::time::error::Elapsed) -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, error)
}

/// Awaits `response` until `progress` has not changed for `idle_timeout` plus the duration of the
/// upload so far. That addition covers the bytes in the socket's buffer, whose progress is invisible.
async fn wait_for_response<T>(
    response: impl Future<Output = T>,
    mut progress: watch::Receiver<()>,
    idle_timeout: Duration,
) -> Result<T, HttpError> {
    let start = Instant::now();
    let mut response = std::pin::pin!(response);
    loop {
        tokio::select! {
            biased;
            Ok(()) = progress.changed() => {}
            result = timeout(idle_timeout.saturating_add(start.elapsed()), &mut response) => {
                return result.map_err(report_timeout);
            }
        }
    }
}

#[async_trait]
impl HttpService for ProgressClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (parts, body) = request.into_parts();
        let byte_count = body.content_length();
        let chunks: Vec<Bytes> = body.into_data_stream().try_collect().await?;
        let frames = chunks.into_iter().flat_map(|chunk| {
            let offsets = (0..chunk.len()).step_by(FRAME_BYTES);
            offsets.map(move |start| chunk.slice(start..chunk.len().min(start + FRAME_BYTES)))
        });
        let (sender, progress) = watch::channel(());
        let mut request = self.client.request(parts.method, parts.uri.to_string());
        if byte_count > 0 {
            let frames = stream::iter(frames).inspect(move |_| sender.send_replace(()));
            request = request
                .header(reqwest::header::CONTENT_LENGTH, byte_count)
                .body(reqwest::Body::wrap_stream(frames.map(Ok::<_, Infallible>)));
        }
        let response = request.headers(parts.headers).send();
        let response = wait_for_response(response, progress, self.idle_timeout).await?;
        let mut response = response.map_err(convert_error)?;
        let (status, headers) = (response.status(), std::mem::take(response.headers_mut()));
        let idle_timeout = self.idle_timeout;
        // The body is a stream, so that a download keeps what precedes an interruption.
        let chunks = stream::try_unfold(response, move |mut response| async move {
            let chunk = timeout(idle_timeout, response.chunk()).await;
            let chunk = chunk.map_err(report_timeout)?.map_err(convert_error)?;
            Ok::<_, HttpError>(chunk.map(|chunk| (chunk, response)))
        });
        let body = reqwest::Body::wrap_stream(chunks).map_err(convert_error);
        let mut result = HttpResponse::new(HttpResponseBody::new(body));
        (*result.status_mut(), *result.headers_mut()) = (status, headers);
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Sends `frame_count` frames with pauses of 20 s, and responds `response_delay` later.
    async fn run_upload(frame_count: u32, response_delay: Duration) -> Result<(), HttpError> {
        let (sender, progress) = watch::channel(());
        let response = async move {
            for _ in 0..frame_count {
                sleep(Duration::from_secs(20)).await;
                sender.send_replace(());
            }
            drop(sender);
            sleep(response_delay).await;
        };
        wait_for_response(response, progress, Duration::from_secs(30)).await
    }

    #[tokio::test(start_paused = true)]
    async fn request_fails_only_without_progress() {
        run_upload(1000, Duration::from_secs(60)).await.unwrap();
        for (frame_count, seconds) in [(0, 31), (3, 91)] {
            let result = run_upload(frame_count, Duration::from_secs(seconds)).await;
            assert_eq!(result.unwrap_err().kind(), HttpErrorKind::Timeout);
        }
    }
}
