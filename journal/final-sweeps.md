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
