# Later transfers postponed a needed retry without end

- **Found by** a model-run test of the fixes of F49 and F50.
- **Symptom.** The only shard restarted behind a coordinator link of 20 Mbit/s. Nothing committed while the client
  resubmitted its blocks.
- **Cause.** The resubmitted runs kept the link full, and counted as progress in two ways. The shard reported every
  arriving message as older than the stall. And each restart of the retry timeout also moved the time with which
  ages are compared, so the next messages in the queue counted too.
- **Fix.** A shard reports no message that arrives from a coordinator, which knows its exact age. Ages are compared
  with the last change of the stragglers, which a transfer does not move. The retry of a chain that lost an
  assignment uses the same comparison.
- **Tests.** `retry_does_not_wait_for_later_messages_on_a_link_that_stays_full`,
  `message_from_a_coordinator_is_not_listed_as_a_transfer`.
- **Cost.** None in format or protocol. A retry still waits for the data queued before the stall: in the script, the
  next commit came 5 to 24 s after the restart. Other arriving messages still have an unknown age, and count as older.
  Live attempts cause those, and resubmissions do not.
