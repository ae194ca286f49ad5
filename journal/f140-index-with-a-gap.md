# A damaged index reports committed payments as `rejected`

- **Found by** a model-run test of the gateway.
- **Symptom.** After one zeroed sector in a rotated journal, about 30 of 2,700 committed payments were `rejected` with `nonce_used`, which tells their senders to pay again.
- **Cause.** `fjall` ends a journal at its first damaged entry, and then replays the next. The stripe had a gap below its progress, and a missing receipt counts as a rival's use of the nonce.
- **Fix.** Each write of a stripe adds a numbered key and their count, in the same batch. A start counts the keys, and refuses a stripe with a gap. For blocks that the last release
  indexed, it looks up one key of each block in each stripe, which proves that batch. The last release ignores the new keys, so going back works.
- **Rejected.**
  - Storing the id that used each nonce: one more entry for every payment, and histories and balances would still have the gap.
  - Building every old index again: hours for a large one.
- **Limit.** In an old index, the check misses a lost batch that had only balances. Such a gap cannot cause a rejection.
- **Tests.** `stripe_whose_older_journal_is_damaged_is_refused_until_it_is_removed`, `index_of_an_earlier_release_opens_unless_it_has_a_gap`. `damage_to_any_file_of_a_stripe_gives_right_answers_or_names_the_stripe`,
  its twin for the rejections and `stripes_that_lose_different_unsynced_writes_are_completed` also pass without the fix, because they have one journal.
- **Cost.** Two small entries for each block in each stripe, and a start reads one key for each. The first start on an old index reads the block file.
