# A split's child loaded a damaged copy with a wrong root

- **Found by** seed 60095254, one of 100,000. It was not shown on processes.
- **Symptom.** A bit flipped in a segment file that a paged child had already received. The child then loaded its copy without an error, and reported a wrong root.
  The leader compares the children's roots before the seal, so by reading the split would have waited, and no client would have seen that state.
- **Cause.** A paged load replays the log over buckets that it does not verify, because the final root does that. A parent that no longer has the last copied version sends no root for it.
- **Fix.** If that root is unknown, the load checks the checksum of every file over which it has replayed blocks. A damaged copy then starts again.
- **Wrong guess.** That the parent, whose own segment was damaged at that moment, had sent wrong records.
- **Test.** `p1_damaged_copy_without_a_known_root_gives_no_other_root`.
- **Cost.** Such a load reads those files once more; this was not measured. A read that returns wrong bytes only once is still found only before the seal.
