# Only a restore checked a backup's records

- **Found by** a review of the design. After one flipped bit, the metrics and `restore --list` were healthy, and no height restored.
- **Cause.** Nothing read an object again, and a base was never compared with a root.
- **Fix.** `base_check.rs` rebuilds a base from the stored objects, without files, on its own thread. A base gets its index only after that, and is checked again
  before it lets older ones expire. `scrubber.rs` rereads the checksums of all objects. A damaged object moves to `damaged/`, so every
  reader, including the last release, sees it as missing, and the existing code for missing objects replaces it.
- **Rejected.** Markers for checked or damaged objects are a new stored form that older readers would ignore. Deleting would destroy evidence. Checking the whole log against
  roots needs 256 reads of each object, so a wrong write set with a right checksum still shows only in a restore.
- **Wrong guess.** With bases that follow each other without a pause, each new base cancelled the check for the expiry. No base begins during a check now.
- **Tests.** `base_without_its_root_is_never_completed`, `starting_backup_replaces_a_base_without_its_root`,
  `base_expires_only_after_its_successor_has_passed_a_check`, `running_backup_reports_and_replaces_lost_or_damaged_objects`.
- **Cost.** A base takes about twice as long, at the same rate, and an interrupted check starts over. A check needs the memory and hashing of a restore. Scrubbing reads up to 5 MB/s by default.
