# A result stream continued on another chain

- **Found by** a model-run test of the clients.
- **Symptom.** A subscriber had read height 10. A recovery went back to 3, and other blocks committed. `stream_results` then
  yielded 11 without an error, so the subscriber kept seven given-up blocks and missed seven committed ones.
- **Cause.** The streams resumed by height alone. The feed compares lineages.
- **Fix.** Each result must derive from the lineage of the previous one. Otherwise the stream fails with `unknown_version`.
- **Tests.** `result_stream_does_not_continue_on_another_chain`, `test_neither_a_result_stream_nor_a_resubmitter_continues_on_another_chain`.
- **Cost.** One hash for each result. A subscriber that resumes in a new process must compare its stored lineage itself.
