# F43: unread diagnostics took gigabytes

**Found by.** A model-run test of operations.

**Symptom.** 1,024 unread `GetDiagnostics` calls took a state node from 80 MiB to 1.6 GiB.

**Cause.** The call took no query permit. Also, every response's permits ended with its body, although its bytes could
still be in the HTTP/2 send buffer.

**Fix.** A call with `trace_index` counts as the largest query, so a client has at most 64. The response's bytes own its
permits, for every call.

**Tests.** `unread_diagnostics_count_against_the_query_limit_p5`.

**Cost.** Such a call can get `busy`. One small allocation for each response frame.
