# A clock error made a trace blame the wrong node

**Found** by CI on a loaded host: `slow_verification_is_logged_once_and_traced_to_its_shard` failed once. Of two calls of
`kiroa trace` for one block, only the first named `verified` on the shard. The test did not print the second table; it does now.

**Cause.** The longest step is the largest gap between the ends of two stages, which were sorted by their estimated times. A node's
times are exact only to half a round trip. A replica collects the outputs about 20 ms after the last signature is verified. If it
answered slowly, `collected` appeared before `verified` and took the whole wait. The `slow block` line shares that code, and
there a replica's events appear early by the whole transit time of the request.

**Fix.** Each event also has the earliest time that its clock permits. If the last events of two stages are on different nodes and
their intervals overlap, the later stage of the pipeline ends no earlier than the other. Any other order stays as measured.

| option | result |
|---|---|
| more clock samples | Rejected: the error stays on a loaded node or an asymmetric link. |
| always the pipeline's order | Rejected: `verified` can really precede `planned` or `prefetched`. |
| the pipeline's order only within the error (chosen) | Two independent stages that end that close are attributed to the earlier one. |

**Measured** by tracing one block while its replica was stopped for 80 ms of every 81: 28 of 60 traces named `collected` on the
replica before the change, and none of 60 after it. `stages_within_the_clock_error_end_in_pipeline_order` tests the rule.
