# Receipt proofs

## Problem

Proving one payment took its whole block, 3.6 MB, because `block_hash` and `receipts_root` are flat hashes. The goal was a Merkle root over
each id and status, and a timestamp, both under the header hash, with a proof under 1 KB and at most 5% on the commit path.

## Options

| option | verdict |
|---|---|
| `receipts_root` becomes the Merkle root | Not built. Replicas hash the statuses and never see a transaction, so shards would send them 33 bytes for each instead of 1, and they would log it. Every check of `H(statuses)` in recovery, backups, the feed and the clients would change. |
| BLAKE3's own tree over the batch and the statuses | a leaf is a 1,024-byte chunk, which is too large and discloses its neighbours |
| a state record for each block's root | a state proof of about 830 bytes plus the path exceeds 1 KB, and the root comes a block late |
| a commitment above the header hash, computed by whoever has the block and its result | chosen |

`cargo run --release -p kiroa-ledger --example measure_receipt_tree -- blocks.bin` took 4.4 to 6.8 ms for 20,000 transfers on one thread. The
machine was overloaded, so these are upper bounds. 5% of a block at base load is under 3 ms. Spread over
the shards the hashing might fit; that was not measured, and the size of the change to stored formats decided against it.

## How this departs from the goal

The root is **above** the header hash, not under it: consensus signs `H(header_hash, height, timestamp, count, root)`. The guarantee to a verifier
is the same, the cluster does no work, and chains of rules 1 get proofs too. But a validator has two hashes, `kiroa status` does not show the
commitment, and a proof cannot be checked against a bare header hash. A consensus that signs the commitment pays for the tree before its vote.

The timestamp is under the header hash, but as the block's first transaction, so the header's own `timestamp_ms` stays 0. A new field would have changed
the block file, `BlockContext` and every upload path. A transaction cannot read the time, and nothing needs to.

## Only a used nonce has a proof

An id excludes the signatures, so a leaf with the id of a forged copy would let a proposer "prove" that a payment had failed while it could still commit.
Such leaves have the zero id.
