# An interleaved block followed the rival of a parent that was still waiting

- **Found by** a model-run test of the core.
- **Symptom.** Interleaved blocks 2 and 3 waited while another client committed its own 1 and 2. Block 2 was refused, but 3 committed.
- **Cause.** A hash was recorded only after the wait. Both blocks became due together, and the child could run first.
- **Fix.** The hash is recorded on arrival too.
- **Test.** `interleaved_block_does_not_follow_a_rival_of_its_waiting_parent`.
- **Cost.** Up to 65,536 hashes in memory.

## An interleaved rival

- **Found by** a model-run test of that fix.
- **Symptom.** The child committed on an interleaved rival that arrived after its parent.
- **Cause.** The sequencer kept only the last hash of each height.
- **Fix.** It keeps the first hash and one rival, and the final block must match both.
- **Test.** `interleaved_block_does_not_follow_an_interleaved_rival_of_its_parent`.
- **Cost.** Resubmitting the final block no longer lets a child without `parent_lineage` pass a height that had a rival.
