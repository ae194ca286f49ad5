# `kiroa recover` refused a replica that had caught up by a snapshot

**Found by** a model-run test of the operator's tools.

**How it showed.** A replica with its own disk lagged beyond its peers' logs, and copied a snapshot while a second replica was dead. `recover` called it a copy, and advised a restore.

**Cause.** Every load after the first counted as a start without state, and a replacement dropped the `log_epoch`, whose absence marks a copy on disk.

**Fix.** A replacement continues the disk that it replaces, and keeps its `log_epoch`, as catching up by records does. A reload still ends an earlier trust or token. A crash just before that epoch is logged leaves a disk that needs `--accept-data-loss`.

**Test.** `own_disk_can_be_trusted_after_a_replacement_and_after_a_further_restart`.

**Cost.** One more fsync for each replacement.
