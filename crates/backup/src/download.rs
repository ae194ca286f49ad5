//! Downloading an object across interruptions.
//!
//! A server may close a connection that drains slowly, and `object_store` resumes a download only
//! within its first 3 minutes.

use bytes::Bytes;
use futures::{TryStreamExt, future::ok};
use object_store::{GetOptions, GetResultPayload, ObjectStore, Result, path::Path};

/// Reads the object at `path`. It requests the rest again after each failed request that made progress.
pub(crate) async fn download_object(objects: &dyn ObjectStore, path: &Path) -> Result<Bytes> {
    let (mut content, mut options) = (Vec::new(), GetOptions::new());
    loop {
        let response = objects.get_opts(path, options).await?;
        let GetResultPayload::Stream(chunks) = response.payload else {
            return response.bytes().await;
        };
        let offset = content.len();
        let append_chunk = |chunk: Bytes| {
            content.extend_from_slice(&chunk);
            ok(())
        };
        match chunks.try_for_each(append_chunk).await {
            Ok(()) => return Ok(content.into()),
            Err(error) if content.len() == offset => return Err(error),
            Err(error) => tracing::info!(%path, %error, "resuming a download"),
        }
        options = GetOptions::new()
            .with_range(Some(content.len() as u64..))
            .with_if_match(response.meta.e_tag);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use object_store::{RetryConfig, aws::AmazonS3Builder};

    use super::*;
    use crate::http::ProgressConnector;

    const CONTENT: &str = "0123456789";

    /// Downloads from a server that closes each connection after the next of `byte_counts`.
    async fn download_in_steps(byte_counts: &'static [usize]) -> Result<Bytes> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for byte_count in byte_counts {
                let (mut stream, _) = listener.accept().unwrap();
                let lines = BufReader::new(&stream).lines().map(|it| it.unwrap());
                let lines = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let range = lines.iter().find_map(|it| it.strip_prefix("range: bytes="));
                let offset = range.map_or(0, |it| it.trim_end_matches('-').parse().unwrap());
                let status = if range.is_some() { 206 } else { 200 };
                let headers = [
                    format!("HTTP/1.1 {status} OK"),
                    format!("Content-Length: {}", CONTENT.len() - offset),
                    format!("Content-Range: bytes {offset}-9/10"),
                    "ETag: \"1\"".to_owned(),
                    "Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT".to_owned(),
                ];
                let body = &CONTENT[offset..offset + byte_count];
                write!(stream, "{}\r\n\r\n{body}", headers.join("\r\n")).unwrap();
            }
        });
        let retry_config = RetryConfig {
            max_retries: 0,
            ..RetryConfig::default()
        };
        let bucket = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_allow_http(true)
            .with_bucket_name("backups")
            .with_access_key_id("test-key")
            .with_secret_access_key("test-secret")
            .with_retry(retry_config)
            .with_http_connector(ProgressConnector)
            .build()?;
        download_object(&bucket, &"object".into()).await
    }

    #[tokio::test]
    async fn download_resumes_while_it_makes_progress() {
        assert_eq!(download_in_steps(&[4, 1, 5]).await.unwrap(), CONTENT);
        download_in_steps(&[4, 0, 6]).await.unwrap_err();
    }
}
