# Python's `get_records` of the latest version raised `not_retained`

- **Found by** a model-run test of the clients.
- **Symptom.** With over 1,024 keys and no `height`, the call raised that final error during a replica's restart or beside unpaced blocks.
- **Cause.** Later chunks name the first chunk's height, and their refusal was raised as if the caller had named it. Rust sends one request.
- **Fix.** The call starts again at the latest version. After `timeout` it raises `ClusterTimeoutError`, which is retryable.
- **Tests.** `test_latest_records_are_read_again_if_their_version_expires` and `test_latest_records_time_out_if_every_version_expires`.
- **Cost.** A call whose versions all expire too soon fails after `timeout` instead of at once. It needs fewer keys or a higher
  `replica.retained_version_count`.
