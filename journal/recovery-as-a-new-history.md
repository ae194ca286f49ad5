# Recovery as a new history

## Problem

`kiroa recover` trusted disks and let a coordinator revoke commits under the cluster's one identity. Every reader
then had to rank rival histories: by an epoch drawn from a clock, by majorities, and by comparing lineages. The export
alone had three such checks. Ten known issues remained, because two histories with equal epochs cannot be told apart.

## Decision

A recovery surveys the nodes, detaches the replicas, installs a version and a first record under a new id, and then
publishes that id in `cluster.toml`. `plan_recovery` and `plan_export` share one selection and perform no I/O, so the
simulator runs the real decisions.

| question | chosen | rejected, and why |
|---|---|---|
| Where does a recovery commit? | On the voters' disks, and then in `cluster.toml`. | Only in `cluster.toml`, with each replica installing at its next start. That needs no call and cannot be interrupted. But the old history can resume while the bundles are being copied, and commit above the published version. |
| Why detach first? | Evidence from a replica that still follows a leader is stale at once. | A conditional installation. It detects a block that committed meanwhile, but another partition may have truncated that block by then. |
| How does a repetition recognize an unpublished installation? | Half of a new id is a digest of its parent. | A stored parent id, which changes two formats. Accepting any first record, which revives blocks that a later recovery gave up. The relation only selects sources and error messages: no history wins by it. |
| How does a node switch? | It executes its own program again. | Rebuilding the node inside the process, where one surviving reference keeps the disk lock or a second copy of the state. Exiting, which stops a `kiroa node` that has no supervisor. |
| What does an absent replica do? | It exits, and the operator empties it. | Moving its files aside by itself. They may be the only copy of the given-up blocks, and a wrong `cluster.toml` would empty every replica. |
| Who votes first? | Every replica with state, and empty ones up to twice the tolerance. | All configured replicas, which would need the lost hosts. Only those that hold the version, which lowers `min_tolerance` in the ordinary case of one lagging survivor. |
| What if too few replicas run? | The recovery lowers `min_tolerance`, and `kiroa cluster wait` raises it. | Keeping it. All voters of a first record are unverified, so they would never be a quorum. |
| How is a silent node given up? | By a new history. | The call that ended the coordinator's wait. It could revoke commits within a history. |
| May an export include a block that is only durable? | No; an election commits it first. | Selecting it in the export. A later election of the same history may drop it. |

## An installation commits nothing new

The first version committed the selected blocks during the installation. Simulator seeds 1543, 80005067 and 90000670 then could
not repeat an interrupted recovery. A block had a single copy among one partition's replicas, another partition committed it, and
that copy's disk was lost. The repetition failed with `StalePartition`, although the faults were within the tolerance.

| option | result |
|---|---|
| Select only blocks that may have been acknowledged | No help: a silent replica may have the second copy. |
| Install one partition after another | Fails if two partitions have a single copy, as after a zone has lagged. |
| Copy the blocks to every voter first, and then commit | Still fails for a first record with one voter. |
| Let the log take an unpublished commit back | Checkpoints must wait, and a later start must tell a revoked header from damage. |
| **Adopt the blocks, and let the first election commit them** | Chosen. It is an election's Adopt step, so a replica needs no new mechanism. |

An installation commits only up to the highest watermark that a replica already had. Two consequences:

- An installed log no longer ranks first by its watermark, and its record has epoch 0. That record therefore keeps the epoch of
  the adopted log as its sequence, by which a repetition ranks it. As the record's own epoch it could exceed the promises from which
  the first coordinator derives its epoch.
- An export after a recovery needs a coordinator to include the last blocks.

## A lagging voter keeps its blocks

A voter that lacked the last selected block first truncated its log to its watermark and dropped its record, and then copied
from the sources. Its uncommitted blocks may be acknowledged ones, so until the copy ended a source's disk was their only copy.
A review found that. No drawn seed had: the source must lose its disk within the few milliseconds of the copy. A directed scenario
that cuts the voter off loses block 19.

| option | result |
|---|---|
| Keep the blocks that agree with the plan | Necessary. Alone it is not enough: a log without a record ranks below a shorter one that has a record. |
| Rank a log without a record first if it conflicts | Sound for one repetition, but the next first record then has no rank to inherit. |
| Copy under the old history id, and install afterwards | Catch-up would cross histories, and the replica would load its state twice. |
| **Keep the blocks, with an interim record that has the log's own rank** | Chosen. The selection needs no new rule. |

## Evidence that arrives late

A node that was just started refuses connections like a stopped one, so a survey waits 2 s. It measured that time at the end of a
round, and one paused node makes a round last 2 s. A coordinator that was starting then first spoke in the second survey, and the
command stopped with "the cluster has changed". The time is now taken at the start of the round. `--yes --accept-data-loss` also
accepts an objection that appears later, since that answer preceded all evidence. A lower height or tolerance still stops the command.

## What stays

A replica undoes a commit only [with the operator's consent](k24-recover-undoes-commits.md), and only together with the move to the new history.

Until `kiroa cluster wait` has raised a lowered `min_tolerance`, a copy of the first record can elect alone, as after a
change from one replica to three.

## Settings of a restore

An import dropped `[tuning]` and the added clients, which turned the feed off. A flag alone would leave the released
procedure wrong, and a snapshot's bytes must be equal on all validators. The header file therefore carries the settings.
The halt height is left out, because going back from a wrong block sets it just before the export.
