# F75: a transfer discarded what it had copied

**Found by.** A model-run test of storage.

**Symptom.** Twelve short pauses made a transfer fetch 1,975 MB for a state of 294 MB. A kill before the first
segment discarded the copied history.

**Cause.** A source with another segment count restarted the transfer, and a start resumed the log only if a
segment had arrived.

**Fix.** After a source with another count, requests name the receiver's, and the source joins or divides its
segments. A start resumes any log with blocks. The test that expected the restart is replaced.

**Tests.** `transfer_continues_between_sources_with_different_segment_counts`,
`blocks_that_arrived_before_the_first_segment_survive_a_power_loss`.

**Cost.** A new request in protocol 5, and one discarded piece.
