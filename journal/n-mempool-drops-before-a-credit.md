# The mempool drops a payment just before the credit that pays its fee

- **Found by** a model-run reading of the fix of [F147](f147-unpaid-transactions-in-blocks.md), whose regression it is. No release has it.
- **Symptom.** Of eight payments among four accounts in one request, `71430b70` committed all in one block. `76f4faac` dropped the last, whose sender was empty for one block. Two accounts that
  pass their whole balance back and forth lost a lane whenever a block ended between a payment and its return.
- **Cause.** The second check dropped the next transaction of a lane if the committed balance was below its fee, whatever else the pool had.
- **Fix.** The pool counts the stored credits of each account. Such a transaction stays while its payer has one, and the last commit left some lane that may advance. The eight payments commit in two blocks.
- **What keeps F146 and F147 closed.**
  - The builder is unchanged, so a waiting transaction enters no block.
  - A waiting lane counts as behind a gap: it is evicted first, and reserves nothing against other lanes. Otherwise two empty accounts that pay each other could fill the pool with high fees, or hold the balance of an exchange's other signer.
  - It stays so until a commit shows that its first fee is covered. A sweep into the payer makes the balance unknown, which would otherwise restore the lane's rank for one fee in each block.
  - A commit checks no waiting lane again, except one for each payer whose balance has become unknown.
- **Rejected.** A grace period: a backlog outlasts any. Counting only the credits of lanes that can advance: the funds can pass through several empty accounts.
- **Limits.** While other lanes advance, lanes that wait for each other stay `pending` until they expire or are evicted. A credit that only another mempool has does not count.
- **Tests.** `lane_with_an_empty_balance_waits_for_a_pending_credit`, `mutual_payments_of_the_whole_balance_commit_in_blocks_of_any_size`, and the four after them. In 3,000 seeds of the random test, only
  the two that [failed before](n-mempool-ignores-credits.md) do.
- **Cost.** Two hash table operations for each output, at admission and at removal, and about 16 bytes for each distinct recipient. A lane that starts or stops waiting takes a step for each of its entries, which needs a commit that changes the balance.

## Related leads

| lead | result | test |
|---|---|---|
| The bounds omit the debit of `burn_frozen`. | Refuted: it counts as a freeze, which sets the lower bound to 0 and has the account's transactions checked again. | `burn_of_a_frozen_balance_lets_no_unpaid_payment_into_a_block` |
| An exchange's counterparty may reserve another signer's balance. | Refuted: only with that signer's signature, and only while the exchange can enter a block. | `exchange_without_the_signature_of_a_leg_reserves_nothing`, `waiting_lane_reserves_no_balance_of_a_counterparty_and_is_evicted_first` |
| A freeze or minimum fee in an ancestor that the pool lacks lets unpaid transactions into a block. | Open. The builder knows neither whether its signature is valid nor who the issuer is, and counting every one would let anyone keep an account out of the blocks. Only an issuer or the authority can cause it. | `freeze_in_an_unknown_ancestor_...`, `minimum_fee_in_an_unknown_ancestor_...`, both expected failures |
