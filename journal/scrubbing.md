# Finding and repairing damage on a running replica

## Problem

Files were checked only when they were read. With one flipped bit in `headers` on two replicas, at different
heights, a replaced third replica stayed empty for ever: a request for headers failed as a whole on either
peer. `status` showed nothing. Damage in a checkpoint or the log stayed hidden until the next restart, which
is when the replica needs the file, and may be the restart of the whole cluster.

## Options

| repair | why not, or why |
|---|---|
| quarantine the directory and copy a peer's state, as a start does | the replica stops voting for the whole copy, so two damaged replicas stop the cluster; useless with one replica |
| copy the damaged bytes from a peer | only `headers` is equal on all replicas: frames, checkpoint heights and positions differ |
| rebuild a log segment from a peer's blocks | keeps the history, but must also reproduce the segment's length and the effect of its epoch and truncation entries on its neighbours; designed and not built |
| **rewrite from memory, and fetch only headers** | the state is in memory, so a checkpoint replaces both a checkpoint and the log before it; works without peers, and the replica keeps voting |

The cost of the choice is that a damaged segment takes the older retained blocks of that replica with it.
Feed clients and lagging peers then use another replica. A [later change](k25-repair-drops-retained-blocks.md)
keeps the intact ones.

Independently of the scrubber, a read of headers now returns the intact prefix. That alone lets the third
replica alternate between its two peers and finish.

## What the tests found

The test flips a bit in each file of a running replica in turn, runs one pass, and opens a copy of the disk.

- The first version checked only the complete checkpoint. A bit flipped in the *unfinished* one survived the
  pass, and that checkpoint then replaced an intact one. A pass now checks it too, and discards it.
- A replica without peers found a damaged header and then could not restart, because a start reads the last
  256. Those are still in memory, so they are now rewritten from there. That failure also showed that the
  start took the intact prefix of such a read for the whole; it now reports the damage.

Three more cases came from reading the code:

- A released segment becomes a spare, and recovery reports a corrupt sector behind the last frame as damage.
  So a repair deletes the segments instead of reusing them, and a pass reads each file to its end.
- The header file was held open, which hid its deletion. It is now opened by name.
- A pass through the page cache would check memory, not the device, so each file is evicted first.

## Pacing

A step reads 2 MiB every 400 ms in the background pool. That is 5% to 9% of the 60 to 110 MB/s that the test
machines' disks write, and a pass over a partition of 2.5 GB with 1 GiB of log takes 12 minutes. These
figures are computed, not measured. The previous checkpoint is not read. Spare segments are,
[since damage in one stopped a start](f18-unchecked-spare-segment.md).
