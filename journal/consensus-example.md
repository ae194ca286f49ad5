# The consensus example

The aim was to test whether the public API suffices for a real BFT engine, with roots inside the blocks.

## Engine

`commonware-consensus` Simplex, because its `marshal` component already has what a rejoining validator
needs: a durable block log, backfill from peers, and ordered delivery. Malachite was not tried. The
newest consensus crate (2026.10.0) was older than its siblings (2026.12.0), so all are held at one version.

The example is a workspace member outside `default-members`. A separate workspace would have a second
lock file that goes stale whenever a Kiroa crate gains a dependency. Adding it changed no version that
`kiroa` uses.

## The engine's contracts

| contract in its documentation | consequence |
|---|---|
| `verify` is asked once, and `false` must be permanent | a failure of the cluster is retried; only a wrong header or height is `false` |
| `propose` and `verify` can be cancelled at any point | they keep no state; `Speculate` is idempotent |
| a notarized block may never be final, and rivals may be notarized | nothing commits before delivery by `marshal` |
| delivery is in order, durable first, and at least once | acknowledge after the commit; a repeated `Finalize` returns the original result |
| a validator can skip the verification of a notarized block | on `unknown_version`, walk the ancestry and execute what is missing |

## Blocks without a payload

The obvious design has one Kiroa block in each consensus block. It can deadlock: Simplex may notarize any
number of views without finalizing one, and then finalizes only through a new descendant, which nobody
can execute once 16 proposals are live.

| option | assessment |
|---|---|
| put the root of an earlier, committed block in the proposal | needs no speculation, so votes do not cover the block's own result |
| raise the limit | any bound can be reached |
| allow a consensus block without a Kiroa block (chosen) | it needs no execution, and finalizing it finalizes its ancestors; a leader with a slow cluster uses it too |

This came from reading the contracts, not from a failure. Four honest validators on one machine rarely
reach the limit, lose ancestors or see a wrong root, so `application/tests.rs` drives those cases directly.

## Ctrl-C

The terminal first signalled the validators as well, and the launcher sometimes reported a failed
validator instead of the interrupt. They now have their own process groups and end when their standard
input closes, which also covers SIGKILL of the launcher.
