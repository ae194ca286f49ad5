# `StreamResults` continued on another chain

**Found by** a model-run review of [the clients' fix](n-result-stream-joins-two-chains.md).

**How it showed.** A coordinator outlives a recovery that gives up blocks which it has streamed. The stream continues when the new chain reaches the next height.

**Cause.** The server advanced by height alone.

**Fix.** Each result must derive from the previous one. Otherwise the stream ends with `unknown_version`.

**Tests.** `result_stream_ends_at_the_first_result_of_another_chain` and, with processes, `test_stream_that_outlives_a_recovery_does_not_join_the_new_chain`.

**Cost.** One hash for each result. A caller that resumes must compare the lineage itself.
