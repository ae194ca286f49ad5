# A slow upload never completed, and a base from the future stopped all bases

- **Found by** model-run tests of the libraries and the public interfaces. At 3.2 Mbit/s, each upload of a part was aborted after 30 s. One base that was written with a clock 90 days ahead stopped bases and expiry.
- **Cause.** `object_store` limits a whole request. A negative age counted as 0.
- **Fix.** `http.rs` is the store's HTTP client, and its timeout counts from the last bytes. An age is the distance from now in either direction.
- **Rejected.** A longer timeout only moves the limit. Multipart uploads have parts of at least 5 MB. The library's client shows no progress of an upload.
- **Tests.** `request_fails_only_without_progress`, `base_from_the_future_delays_neither_the_next_base_nor_the_expiry`.
- **Cost.** An interrupted download starts over, where the library resumed it. The client keeps the `AWS_*` options for plaintext, certificates, proxies and timeouts, but not those for pools and HTTP/2.
