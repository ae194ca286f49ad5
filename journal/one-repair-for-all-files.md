# One repair for all files

After several segments of a sole replica were deleted, `kiroa_damaged_files` could return to 0 while a start would fail. A script that restarts at that moment lost the blocks in about one run of four.

A repair covered only the damage that the pass had found so far. The pass is paced and a small checkpoint is not, so the repair of the first gap could end before the pass reached the second. Any two damaged files had that race. A segment with an uncommitted block could not be repaired at all until that block committed.

| option | result |
|---|---|
| Report the end only after a whole clean pass | Not built. At 5 MB/s that is 200 s for each GB, and the scrubber's checks are not those of a start. |
| Run the checks of a start after each repair | Not built. It reads every file unpaced, races with appends, and needs a second mechanism for its failures. |
| Replace everything that a start reads, from memory | Chosen. The result depends on no file from before the repair, so undiscovered damage cannot matter. |

The costs: any damage causes one checkpoint, the retained blocks move to `salvage`, and the uncommitted blocks stay in memory.

The first version started a repair only for files that a start reads. A test with random damage in a third of the files failed at seed 180: an old header was restored from the log and counted as repaired, while `identity` was corrupt. Now the one function that counts damage also requests the repair.

A clean stop finishes the repair, but at first failed in two cases. The node ended 5 s after the signal, and `kiroa up` killed it then, although
the checkpoint of a large state takes longer; both now wait while a repair runs. And the store could be pruned to a version whose header was not
logged yet, which a stopped replica never logs; pruning now ends at the last logged header.
