# Three leads about backups and joins

Model-run tests of the operator's tools left them without a script.

| lead | result | test |
|---|---|---|
| A very low `--max-base-rate` sleeps for a whole piece. | Confirmed. The writer has one thread, so the log stood still for that time, and could get a gap. The rate now sets the time of the next piece, and the writer waits for it at most 1 s between two steps. | `log_continues_while_a_base_waits_for_its_rate` |
| A join did not end although its second validator had the height. | Confirmed. The first validator had refused the header, but was still asked first for the records, and a replica below the height only runs into `--timeout`. The sources that failed to supply the header are now asked last. | `join_does_not_wait_for_a_validator_that_is_below_the_trusted_height` |
| A backup may read a parent as a child after a leader's crash. | Not reproduced. [The reader](n-backup-reads-parent-as-child.md) no longer asks a parent, and [a replay](backup-replays-its-log.md) would find the result. | none |
