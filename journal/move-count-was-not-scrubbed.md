# A damaged `move_count` prevented a start

**Found by** a model-run test of the operator's tools.

**Symptom.** One bit of a running sole replica's `move_count` was flipped. Its next start blamed an outdated `cluster.toml`.

**Cause.** The file has no checksum, and the scrubber did not read it.

**Fix.** The replica keeps the file open, and each scrubbing pass restores the content that it had at the start. A file that has replaced
it is left alone, including the one that a node behind NAT writes after its recovery. Damage that no pass has seen still looks like a
later move, so the error now names the file and both counts.

A deleted file is not recreated, because it would confirm whichever files an operator has put there. The next start then asks for
that confirmation. `scrub_restores_a_deleted_move_count` is expected to fail.

**Test.** `scrub_repairs_a_damaged_move_count_and_keeps_a_replaced_one`.

**Cost.** One file descriptor, and one read for each pass.
