# After a journal is deleted, the index loses later writes

- **Found by** a model-run test of the gateway, once, and repeated in unit tests.
- **Symptom.** The gateway served correctly, and refused that stripe at its next start. A synced rejection was gone after a restart.
- **Cause.** `fjall` 3.1.14 reads the highest sequence number of its tables only if it finds a journal. New writes then got low numbers, so older entries hid them, and the next start skipped them as flushed.
- **Fix.** A database without a journal gets an empty one before it is opened.
- **Tests.** `stripe_whose_journal_was_deleted_keeps_its_later_writes`, `rejection_after_the_deletion_of_a_journal_survives_a_restart`. The test of damaged files missed it, because it opens the index only once.
