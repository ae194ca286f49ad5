# Zones and the replacement of a host

## Problem

`init` took hosts in the order of their list. Listed zone by zone, that put both coordinators and two replicas of a
partition in one zone, and nothing said so. Replacing a host took one `cluster move` for each of its nodes.

## Decisions

- **`HOST@ZONE` in every host flag,** stored as one `[zones]` table. A `--zone` flag would not fit lists, and a key in
  each `[nodes.NAME]` could give one host two zones. No node reads the table, so no checksum or digest covers it and an
  existing cluster gets zones by an edit.
- **All hosts or none.** A host without a zone would count as independent of every zone, which hides the risk.
- **Zone first for replicas and coordinators, host first for shards.** With zones of ten hosts and of one, spreading
  shards by zone would put half of them on one host.
- **A change that makes a zone critical is a warning.** Refusing it would stop the operator who moves the nodes of a
  lost zone into the two that remain.
- **One function finds single points of failure,** from requirements such as "two of these three nodes". Changes pass it
  the targets. `status` passes the voters that vote now and the nodes that answer, so a degraded cluster shows its risk.
- **`replace-host` is the moves of one revision.** It copies no files: the project has no access to hosts, and
  installing a bundle differs between systemd, containers and `kiroa up`.
- **A move records its successor.** A repeated `cluster move` used to infer it as the highest later replica at that
  host, which is another move's when two replicas of a partition share a host.

The leader [selects spares and leaving voters by zone](f130-changes-select-unusable-voters.md).
