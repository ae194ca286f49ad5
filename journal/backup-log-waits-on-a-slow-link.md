# A backup's log waited minutes for each part on a slow link

- **Found by** a model-run test of the operator's tools, with S3 at 1 Mbit/s.
- **Symptom.** With a complete base, the backup's age reached 289 s, against 9 s with `71430b70`. During a base, the log got a gap, which cancelled the base, so nothing was ever restorable.
- **Cause.** The writer has one thread, and assumed that a link carries `--max-base-rate`. It reread whole objects on that thread, wrote parts of 16 MiB, and only one log object for each part.
- **Fix.** The scrubber reads on its own thread, and pauses for at least the duration of its read. The size of a part follows the duration of the last write. A log that lags is written before the next part.
  One piece can still take over 60 s, so another thread renews the replicas' hold during each write.
- **Tests.** `log_continues_while_an_object_is_read_again`, `log_catches_up_before_a_base_gets_its_next_part`, `replicas_hold_their_log_during_the_slow_write_of_a_part`, `size_of_a_part_follows_the_rate_of_the_link`. The original case now has an age of 6 s.
- **Cost.** The first three parts of a process are smaller. A store whose writes take over 3 s at any size gets one piece in each. A base waits while its log lags.
  The second read of an object that has failed, and the read of the log's last object at a start, still delay the log.
