# An interleaved block followed the rival of a parent that was still waiting

- **Found by** a model-run test of the core.
- **Symptom.** Interleaved blocks 2 and 3 waited while another client committed its own 1 and 2. Block 2 was refused, but 3 committed.
- **Cause.** A hash was recorded only after the wait. Both blocks became due together, and the child could run first.
- **Fix.** The hash is recorded on arrival too.
- **Test.** `interleaved_block_does_not_follow_a_rival_of_its_waiting_parent`.
- **Cost.** Up to 65,536 hashes in memory.

**Open.** A model-run test of this fix found that an interleaved rival replaces the parent's hash, because the sequencer keeps one for each height. The child then commits on that rival in a race (3 of 10 runs). No fix has been tried; the sequencer could refuse a block without `parent_lineage` after two hashes at the previous height. `test_interleaved_block_does_not_follow_an_interleaved_rival_of_its_parent` is expected to fail.
