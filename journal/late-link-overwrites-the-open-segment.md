# A link that was copied late overwrote the open segment

**Found by** a model-run test of [the fix for a repeated copy](repeated-copy-over-a-started-replica.md), which caused it.

**Symptom.** `cp` delivered `link-*` after `kiroa up` had started the moved replica. Acknowledged blocks were lost.

**Cause.** The replica had already linked its open segment under the same name.

**Fix.** The name includes the end of the log at its creator's start. A link follows a new frame, so every later start has another end.

**Test.** `link_that_is_copied_after_the_start_overwrites_no_segment`.

**Cost.** None.
