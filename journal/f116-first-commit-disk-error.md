# F116: one disk error disabled the guard against a second history

**Found by** a model-run test of earlier leads. After one EIO at the read of `first_commit.toml`, or one ENOSPC at its write, replicas that were installed again with their bootstrap
markers committed a rival at height 1 of 20.

**Cause.** `FirstCommit` took every read error for an absent file, and attempted its write once for each process.

**Fix.** A coordinator does not start with a record that it cannot read or parse: status 75 for a device error, which systemd repeats, and 78 otherwise. The write is repeated every
500 ms until it succeeds. Results still wait only for the first attempt, so a coordinator with a failed disk keeps committing.

**Cost.** A damaged record stops that coordinator until an operator deletes it. Treating it as "some height is committed" was rejected: the file may be of an earlier history.

**Test.** `failed_write_of_the_first_commit_is_repeated_and_a_failed_read_prevents_the_start`.
