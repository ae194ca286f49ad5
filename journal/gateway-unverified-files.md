# The index trusts files of another stripe, and the journal's sequence numbers

- **Found by** reading the recovery code of `fjall` 3.1.14 after [the damaged manifest](gateway-damaged-manifest.md), and repeated in unit tests.
- **Symptom.** With the journal of another stripe, the index opened and gave a wrong balance. Two stripes that had exchanged their names opened too.
- **Cause.** All stripes have the same numbered keys, so their count proves nothing about whose entries a file has. From the code, `fjall` also:
  - checksums no sequence number of a journal, and panics from 2^63 on;
  - creates a database over the old one if `version` is missing;
  - replaces a keyspace that lacks `current`, and replays the old keyspace's journal into the new one at the next start.
- **Fix.** `index/files.rs` verifies a database before `fjall` can delete or compact anything: `version`, the manifests, each table's id, the owner of one key in each
  table and journal, and the sequence numbers' range. A database whose keyspace lacks `current` is created again. Other changes of a sequence number are harmless, or fail the count of writes.
- **Rejected.** The manifest has a checksum of each whole table, but verifying those reads the whole index at each start.
- **Limits.**
  - A table or journal from the same stripe of another index passes, and so does a journal without any hashed key (`table_from_the_same_stripe_of_another_index_is_refused`, an expected failure).
  - The rejections have no numbered writes, so damage to their journal or the loss of their `current` forgets some. Such an id may be `unknown` again
    (`damage_to_the_journal_of_the_rejections_forgets_none`, an expected failure).
  - Only with debug assertions, `fjall` panics if the two lengths of a journal's value differ.
- **Tests.** `damage_to_any_file_of_a_stripe_gives_right_answers_or_names_the_stripe` and its twin now have several compacted tables, exchange and replace files, and start twice.
  `databases_that_exchanged_their_names_are_refused`. `incomplete_table_that_no_manifest_lists_is_ignored` guards against a false refusal.
- **Cost.** A start opens each table twice, and skims the journals before it replays them.
