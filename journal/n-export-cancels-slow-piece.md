# An export cancelled every call for a slow piece

**Found by** the script of F57, on a busy machine.

**How it showed.** `kiroa snapshot export` failed after 30 s with "no answer within 7.5s", although every replica was working on the piece.

**Cause.** Each call ended after a quarter of `--timeout`, so that a paused replica left time for the others. A piece that needed longer never arrived.

**Fix.** The export still asks the next replica after that quarter, but keeps the earlier calls, at most one for each replica, and takes the first usable answer.

**Test.** `slow_call_is_neither_cancelled_nor_repeated_while_other_replicas_are_asked` covers the new type only. With `--timeout 7s` on 4 cores, F57's script passed in none of three runs before the fix and in one after it. In the other two, the piece took longer than the whole timeout, since three replicas then built it on the same cores.

**Cost.** One more connection to each replica. A piece must still arrive within `--timeout`.
