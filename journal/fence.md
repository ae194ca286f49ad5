# The fence

## Problem

A read reply for block N that is used in block N+6 gives a wrong root, or worse, the right root by
chance. Every such bug has the same form: a message or job finds state that belongs to another attempt.
A check in each handler would work until one handler omits it.

## Options

These were compared by reasoning. Only the third was built.

| option | reason |
|---|---|
| Each node infers the live attempts from the commands that it has seen. | A reordered or lost abort leaves an attempt alive on one node, and a restarted node cannot tell an old command from a new one. |
| One watermark: everything below an attempt number is stale. | With pipelining and rival proposals the live attempts are not a contiguous range. |
| The coordinator publishes the whole list of live attempts, as a view with a revision. | Views are idempotent and the highest wins, so loss and reordering need no handling. A view has at most 32 attempts. |

## Choice

The view. `Fence` also owns the per-attempt state, and only hands it out for a current message or job.
Retiring an attempt drops its state, so a late result has nothing to write to.

The cost is that no value is cached across attempts or blocks: every block reads all of its keys from
the state service, and a retry reads them again. Only signature verdicts survive a retry, because they
do not depend on state.

## Evidence

Eleven mutations of the fence are each caught by the [simulator](simulator.md#mutation-check). Six of
them survived its first version, so a passing run said little until the mutations had been tried.
