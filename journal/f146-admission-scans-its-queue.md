# One sender stops nearly all blocks without a fee

- **Found by** model-run tests of the gateway and of the public interfaces.
- **Symptom.** Beside refused submissions into a queue of 16,382 payments, 7 to 14 blocks committed in 30 s instead of 280. Replacing a long queue, or submitting it in reverse order, did the same.
- **Cause.** Each admission visited every later entry of its lane, under the lock that building and committing need. `find_pending_nonce` scanned the lane too, for any account query.
- **Fix.** A queue keeps its reservations in an AVL tree with sums, by account and nonce, and its first missing nonce. An admission reads two prefix sums. It no longer removes the later entries
  that it leaves unpaid; [the builder omits them](f147-unpaid-transactions-in-blocks.md). Entries leave at their expiry height through an index, so no query has to skip them.
- **Rejected.**
  - One sum for each lane: a pending sweep would then refuse every fee increase before it, or a replacement would pass that cannot pay.
  - Releasing the lock between candidates: the work stays quadratic.
- **Limit.** The transaction that fills a gap reserves for the entries behind it, which is one step for each of their admissions. Only an expiry or a commit opens a gap again.
- **Test.** `admission_and_replacement_take_the_same_work_in_queues_of_100_and_16000` counts hash table operations, and `tree_stays_balanced_and_has_the_sums_of_a_map` bounds the tree's depth.
  The first script now commits 267 blocks. A process shows its work only as time, so `gateway/admission_cost_grows_with_the_queue.py`, which compares the sequencer's processor time in two queues, runs only with `-m benchmark`.
- **Measured** with `cargo bench -p kiroa-mempool` on a busy machine, in nanoseconds for each of 16,000 transactions:

| queues of | in order | reversed | replaced | refused |
|---|---|---|---|---|
| 100 | 1,553 | 1,461 | 1,574 | 530 |
| 16,000 | 1,322 | 1,361 | 2,020 | 928 |
