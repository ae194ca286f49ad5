# F26: a power loss shortened retention on `lazytime`

**Found by.** A model-run test of storage.

**Symptom.** On XFS with `lazytime`, blocks within `retained_duration` were removed after a power loss.

**Cause.** A segment's age is its file's mtime, which `fdatasync` does not make durable.

**Fix.** A segment gets an `fsync` when it is sealed. Recovery writes to the last one, which renews its time.

**Tests.** `retention_by_time_relies_only_on_synced_write_times`.

**Cost.** One `fsync` for each 32 MiB of log, on the path of the append that rotates.
