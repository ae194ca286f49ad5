# Transactions that cannot pay fill block after block

This entry also covers K34, which is the first inclusion.

- **Found by** model-run tests of the gateway and of the public interfaces.
- **Symptom.** For 30 units of fees, blocks took 159,990 transactions that offered 1,000 each. A sponsored sweep, an exchange, a freeze or another validator's block had made the first of a lane fail, and the rest
  stayed in the pool.
- **Cause.** The pool decided once, at admission, and counted only debits from the balance that paid the same transaction's fee. The builder trusted that decision, although it reorders lanes by fee.
- **Fix.** The pool keeps bounds of each balance that a stored transaction spends from, and every committed debit and credit moves them.
  - The builder applies the ancestors and its own selection to those bounds, and takes a transaction only if the lower bound covers its fee and no earlier freeze or minimum fee concerns it.
  - After a commit, the next entry of a queue becomes *stale* if its payer's bound is below its fee, and so do those that a committed restriction concerns. They stay pending and enter no block. The service
    checks them again, which keeps or removes each. The first version [marked and removed too many](n-mempool-ignores-credits.md).
- **Rejected.**
  - Dropping the rest of a lane after a failure: each set is still included once.
  - Dropping instead of checking again: most payments are admitted without a read of the balance, so its bound is only what their own check proved, and funded payments would be lost.
  - Only a lower bound: each transfer above the balance might succeed and empty it, so a lane of them would advance by one for each block.
  - Counting every freeze in a block: anyone could keep an account out of the blocks with an unauthorized one. Admission reads whether the sender is permitted.
  - Counting a change of the issuer in the builder: a thief could send one in every block, and so delay the authority's own. What such a change invalidates was exempt from its fee anyway.
- **Limits.** A freeze or minimum fee in an uncommitted ancestor counts only if the pool has that transaction. A replaced issuer's free transactions can follow its replacement into a block (`free_transaction_of_a_replaced_issuer_enters_no_block`, an expected failure). A lane waits for the result of an ancestor's transaction that the pool lacks.
- **Tests.** `payments_that_another_transaction_leaves_unpaid_enter_no_block_and_are_removed`, `random_operations_yield_only_paying_transactions_and_leave_no_executable_one_behind`,
  `no_block_has_a_payment_that_a_sponsored_sweep_or_a_freeze_has_left_unpaid`.
- **A new issuer.** A later model-run test found that a freeze by an issuer of the same block did not count, because admission had read it as not permitted. That is open (`freeze_by_an_issuer_of_the_same_block_lets_no_unpaid_payment_into_it`, an expected failure).
  Counting every stored restriction after a change of an issuer was tried and withdrawn: a model-run test of the mempool showed that the issuer of asset 0 could then keep every asset's payments out of each block,
  with a `set-issuer` and a failing `set-min-fee` (`unpermitted_min_fee_after_a_change_of_the_issuer_delays_no_payment`). A fix must project who holds which role.
- **Cost.** About four more look-ups for each transaction in the builder and in a commit. A commit with a restriction visits every entry, and one with an uncovered payer every queue. A change of the minimum fee of asset 0 has the whole pool checked again.
