# The reference executor

## Problem

The reference checks every root of 2,000-block runs on 50 million keys, and the final root on 2 billion.
The simulator also keeps one copy for each version. It must stay plain and share no trie code with the
state service. Rebuilding the root takes seconds on 50 million keys, too slow for every block. The
targets were 40 ms a block and 6 GB.

## Design

A persistent binary tree whose leaves are sorted buckets of at most 8 records. An update rehashes its
bucket by the definition of the root, then the path above it. Branches are shared, so a clone takes
constant time. Hashing is scalar `blake3::hash`, which keeps the root independent of the SIMD code that
the state service uses.

For states that exceed memory, one pass over the blocks collects their keys, one pass over the genesis
reads those values, and the root is a scan of one key range at a time with the changes merged in.

## Measurements

`kiroa reference` on 100 `uniform` blocks of 20,000 and 50 million keys. Other jobs kept the load
average of the 32 vCPUs at 24 to 80, so CPU time is more reliable than wall time.

| version | user CPU s | peak GB | median ms a block |
|---|---|---|---|
| first: one lookup at a time, genesis buffers that double | 118, 120 | 5.9, 6.4 | 162 at load 79 |
| lookups descend together, fixed 8 KiB buffers | 98 to 105 | 4.9 | 55 to 58 at load 24 to 37 |

The two changes were timed together, but act on different figures. Lookups were 18% of the profile, about
3 µs each, as 25 dependent cache misses. The buffers set the peak memory, which for `--final-only` fell
from 5.6 to 2.9 GB (on 100 and 30 blocks respectively).

Failed: interning keys was the largest serial step, so it was replaced by a parallel sort. Three
alternating runs gave medians of 58, 57, 57 ms before and 60, 55, 57 ms after. It was reverted.

The 40 ms target was not reached on the loaded machine, where the fastest blocks took 41 ms. Scalar
hashing is the largest remaining cost, about 30%, and is kept for independence.

`--final-only --pass-keys 260000000` on 2 billion keys and 20 blocks took 148 s, 2,500 s of user CPU and
12.8 GB, at the lowest scheduling priority. The root scan was 137 s of that, and does not depend on the
number of blocks.
