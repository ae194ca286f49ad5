# A voter whose reads hang delayed every result without receipts

- **Found by** a model-run test of queries, and one of the core for the slow link.
- **Symptom.** Each such result took 2.5 s, half of the request timeout. So did a voter with a round trip of 1 to 2.5 s,
  which was awaited but never asked.
- **Cause.** The query waits for every voter that may have the receipts, and no query remembered the last one's timeout.
- **Fix.** A voter that let that wait end is still asked, but awaited only for 100 ms after a question, until it
  replies to any query. While it is too slow to be asked, it is not awaited.
- **Tests.** `voter_whose_reads_hang_delays_only_the_first_result` and
  `voter_that_is_too_slow_to_be_asked_delays_only_the_first_result`.
- **Cost.** If such a voter alone has the receipts, results lack them until its first reply arrives.
