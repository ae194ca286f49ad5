# The last sweeps of seeds

**Questions.** Which seeds of 58008000..58010000 and 58024000..58026000 run so long, and do they end? Do 100,000 new seeds keep every promise on the final code?
They take about 25 core-hours, so they ran on separate machines, in processes with a timeout.

## Seed 59013241: a stream repeated a refusal that was no longer true

A stream's first block was refused with `rules_unavailable`, rightly. The shard then reported the new rules, and 0.1 ms later the stream's fifth block got the stream's refusal again.
No block is accepted after a refused one of its stream, and the error is retryable, so the coordinator was right. The checker knew that rule only for `HeightGap`.
It now accepts the repetition of a true refusal, with the same height, on the same stream. `only_its_own_stream_repeats_a_refusal_after_the_shards_have_the_rules` tests both sides.

## The slow seeds end, and pass

They are 58009533 and 58024836, and take about 270 s on a busy core. In both, the client sends queries without a window to disks of 30 reads a second, so thousands are pending
and are refused as overloaded, with a backoff. Blocks keep committing. **Wrong guess:** that the coordinator repeated a refused query at once.

## Results

| build | seeds | failed |
|---|---|---|
| `76f4faac` | 59000000..59016000 | 2, both fixed |
| `71540f18` | 59100000..59130000 | none; one was slow, and passes |
| `06279b78` | 60000000..60100000 | 6 |
| `bc15e0ef` | 61000000..61100000 | 5 |

| seed | symptom | state |
|---|---|---|
| 60095254 | P1: a child reports a wrong root | [fixed](child-loads-a-damaged-copy.md) |
| 61020610 | P3: the children have a commit from no build that committed | The checker was wrong, and is corrected. It looked for holders among the children, and one had reported the block only as its watermark. It now also accepts the holders in the layout of the commit. No test pins that. |
| 61002689 | no block for 30 s | Open. A replica that was still late from an earlier phase was being demoted when another's log hung, and the joint record needs the hung one. By reading, that is the [wait after two overlapping failures](../docs/protocol.md#what-remains-inherent). |
| 61091609 | not recovered 30 s after healing | Open. The leader asked for a whole block, and committed it 18 ms after it came. Why the simulated client took 30 s to send it was not traced. |
| 61014637 | a recovery does not finish | Open. The plan refuses a damaged replica that cannot undo its commits, and names `--exclude`, which the simulated operator does not pass. |
| 60032785 | no block for 30 s on links of 24 kbit/s | open; a [known issue](copies-fill-a-slow-bulk-link.md) |
| 60033475, 60077939, 60093410, 60099494, 61060424 | a block misses 300 ms under several faults | Open. They fail at `76f4faac` too, and their traces were not read. |
