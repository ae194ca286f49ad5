# The header hash

**Problem.** `replay --trusted-lineage` exited 0 with a wrong root on a chain of other rules, because a lineage covers only inputs.

| choice | alternative | reason |
|---|---|---|
| The lineage links the blocks | the parent's header hash | A cluster imported from a released snapshot has no earlier headers, and would compute another hash. |
| A hash of the schedule up to the height | only the current version | With the lineage it determines every earlier result, and it authenticates a snapshot's runtime and rules. Later entries are left out, so the time of an upgrade does not matter. |
| The version also as a plain field | only that hash | A verifier of a receipt must know how to read `receipts_root`. |
| A timestamp field, 0 under rules 1 | a timestamp inside `block_hash` | Opening a block hash takes every batch digest, up to 2 MiB. |

The fields take 180 bytes. With a Merkle root over 500,000 receipts, a proof adds 19 siblings (608 bytes), an id, a status
and an index: about 830 bytes.

## What a replay can prove

An overlap with transactions used to count as evidence, but [files of two chains can be equal](f16-replay-of-another-chain.md#what-no-check-can-decide).
The first replacement still took one file from height 1 without a flag, because it lists its own ancestors. That was a wrong
guess: it does not name its genesis, so a cluster of another genesis committed it and exited with 0.

| option for a file from height 1 | outcome |
|---|---|
| Accept it, and report the roots as unchecked | Rejected: the wrong blocks are committed by then. |
| Compare the transactions' `chain_id`, or execute the first block as a trial | Rejected: two genesis files can share both, and a block may be empty or fail. |
| Put the genesis root into the file | Rejected: released files lack it, and `kiroa pack` does not know it. |
| Add no block without a lineage | Chosen. One rule replaces the cases for whole files and for snapshots with the genesis state. |

This breaks every script that replays without a flag. The refusal prints the lineage for an operator who wrote the files.

A header hash alone cannot be checked before execution. `--header` supplies its fields from any source, so the lineage and
the rules are compared before the first commit.
