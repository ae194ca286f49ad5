# F56: requests for all receipts kept a new leader from becoming active

- **Found by** a model-run test of replication.
- **Symptom.** With 50 MB of pending receipts at 100 Mbit/s, 51 elections passed without a commit.
- **Cause.** Every 50 ms round asked for all receipts, and the full queue dropped partly sent statuses.
- **Fix.** A request names the lowest version that lacks receipts, is answered once with up to about 2 MiB, and
  is repeated with backoff. A coordinator that does not lead gets at most as much unasked.
- **Tests.** `lowest_version_is_requested_with_backoff_and_the_next_at_once`,
  `receipt_request_is_answered_once_and_from_its_version_on`, `answer_to_a_receipt_request_ends_after_2_mib`.
  With the fix reverted, the second test at first noticed neither a repeated answer nor an unbounded one.
- **Cost.** One field of the heartbeat. A takeover needs one round for each 2 MiB of pending receipts.
