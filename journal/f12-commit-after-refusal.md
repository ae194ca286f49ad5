# F12 and K1: a block committed after a refusal on its stream

- **Found by** the simulator (seed 7009298), then model-run tests of recorded histories and of the core's leads.
- **Symptom.** A stream got `conflicting_block`, and its next block committed on a parent that it had not sent.
- **Cause.** Replacing a manifest left its waiters pending, so their streams had no refusal yet. Interleaved
  blocks reached the machine without their stream.
- **Fix.** The replacement ends the epoch, which fails every waiter and records each stream's refusal.
  Interleaved blocks carry their stream.
- **Tests.** `replacing_a_manifest_ends_the_submissions_that_follow_it`, a simulator scenario that breaks the
  same rule as the seed without the fix; `no_block_follows_a_refusal_on_its_stream_if_either_is_interleaved`.
- **Cost.** As for F4.
