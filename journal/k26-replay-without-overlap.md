# K26: `kiroa replay` committed another chain's file at the next height

- **Found by** a model-run test of the fix of F16.
- **Symptom.** A file that began just above the committed height, or just above another file, committed with at most a warning.
- **Cause.** A block does not name its parent, so such a file has the same bytes for every chain. A new file format would
  not protect the released files, and `kiroa pack` does not know the parent.
- **Fix.** The command refuses such a file. With `--trusted-lineage` it derives the lineage of every new block from the
  committed one, before it submits any, and replays up to the block that has the trusted value. The file format is unchanged.
- **Test.** `replay_takes_a_file_without_overlap_only_up_to_a_trusted_lineage`.
- **Cost.** Scripts that replay adjacent files need the flag, with which every feeder reads all new blocks once more.
- **Later.** Without the flag, a cluster at height 0 still took any file from height 1. Now
  [every added block needs a lineage](header-hash.md#what-a-replay-can-prove).
