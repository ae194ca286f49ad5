//! Downloading an object across interruptions.
//!
//! A server may close a connection that drains slowly, and `object_store` resumes a download only
//! within its first 3 minutes.

use std::ops::Range;

use bytes::Bytes;
use futures::{TryStreamExt, future::ok};
use object_store::{GetOptions, GetResultPayload, ObjectStore, Result, path::Path};

/// Returns the size of the object at `path`, and its bytes in `range`, or else all. It requests the rest
/// again after each failed request that made progress.
pub(crate) async fn download_object(
    objects: &dyn ObjectStore,
    path: &Path,
    range: Option<Range<u64>>,
) -> Result<(u64, Bytes)> {
    let (mut content, mut options) = (Vec::new(), GetOptions::new().with_range(range));
    loop {
        let response = objects.get_opts(path, options).await?;
        let size = response.meta.size;
        let GetResultPayload::Stream(chunks) = response.payload else {
            return Ok((size, response.bytes().await?));
        };
        let offset = content.len();
        let append_chunk = |chunk: Bytes| {
            content.extend_from_slice(&chunk);
            ok(())
        };
        match chunks.try_for_each(append_chunk).await {
            Ok(()) => return Ok((size, content.into())),
            Err(error) if content.len() == offset => return Err(error),
            Err(error) => tracing::info!(%path, %error, "resuming a download"),
        }
        let start = response.range.start + (content.len() - offset) as u64;
        options = GetOptions::new()
            .with_range(Some(start..response.range.end))
            .with_if_match(response.meta.e_tag);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        cmp,
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use object_store::{RetryConfig, aws::AmazonS3Builder};

    use super::*;
    use crate::http::ProgressConnector;

    const CONTENT: &str = "0123456789";

    /// Downloads from a server that closes each connection after the next of `byte_counts`.
    async fn download_in_steps(
        range: Option<Range<u64>>,
        byte_counts: &'static [usize],
    ) -> Result<Bytes> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for byte_count in byte_counts {
                let (mut stream, _) = listener.accept().unwrap();
                let lines = BufReader::new(&stream).lines().map(|it| it.unwrap());
                let lines = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
                let range = lines.iter().find_map(|it| it.strip_prefix("range: bytes="));
                let (first, last) = range.unwrap_or("0-9").split_once('-').unwrap();
                let [offset, last] = [first, last].map(|it| it.parse().unwrap());
                let last: usize = cmp::min(last, CONTENT.len() - 1);
                let status = if range.is_some() { 206 } else { 200 };
                let headers = [
                    format!("HTTP/1.1 {status} OK"),
                    format!("Content-Length: {}", last + 1 - offset),
                    format!("Content-Range: bytes {offset}-{last}/10"),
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
        let (size, bytes) = download_object(&bucket, &"object".into(), range).await?;
        assert_eq!(size, CONTENT.len() as u64);
        Ok(bytes)
    }

    #[tokio::test]
    async fn download_resumes_while_it_makes_progress() {
        assert_eq!(download_in_steps(None, &[4, 1, 5]).await.unwrap(), CONTENT);
        download_in_steps(None, &[4, 0, 6]).await.unwrap_err();
    }

    #[tokio::test]
    async fn download_of_a_range_resumes_up_to_its_end_or_that_of_the_object() {
        for (range, expected) in [(2..8, "234567"), (4..99, "456789")] {
            let bytes = download_in_steps(Some(range), &[3, 1, 2]).await;
            assert_eq!(bytes.unwrap(), expected);
        }
    }
}
