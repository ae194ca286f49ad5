# The mempool drops and delays payments that a credit funds

- **Found by** a model-run test of the gateway, in the fix of [F147](f147-unpaid-transactions-in-blocks.md). No release has these bugs.

| symptom | cause | fix | tests |
|---|---|---|---|
| Of 2,000 payments of two accounts to each other, 796 committed in 20 s, four in each block. | No credit raised the lower bound of a balance. | A committed credit moves both bounds, also for evidence that precedes it. So does the builder's, if its transfer or exchange is certain to succeed; admission reads the frozen flags of the legs for that. | `mutual_payments_above_half_a_balance_share_a_block`, `mutual_payments_share_a_block_with_evidence_from_before_a_commit`, `mutual_payments_of_one_request_commit_in_one_block`, `mutual_exchanges_above_half_a_balance_share_a_block`, `exchange_with_a_frozen_leg_funds_no_payment` |
| 360 of 400 such payments were admitted and then dropped. | The second check applied the rule of admission, whose reservations ignore credits, to another balance. | A balance removes a stored transaction only if its nonce is the next one and the upper bound is below its fee. Its successors that are as unpayable leave with it. | `admitted_payments_survive_a_low_balance_and_a_second_check`, `deposit_after_a_failed_second_check_keeps_the_transaction` |
| An account with 448,000 transactions behind gaps stopped all blocks for 3 s at a time. | Every entry of a payer with a low bound became stale. | Only the next entry of each queue does. | `empty_balance_makes_only_the_next_transaction_of_a_lane_stale` |
| A funded payment got `fee_unpaid` behind a sponsored transfer above the balance. | Admission knew only the payer's balance, so any other debit was reserved in full. | It bounds every debited balance, and an operation that one of them does not cover reserves only its fee. | `operation_above_a_balance_reserves_no_debit_whoever_pays_its_fee`, `funded_payment_commits_behind_a_sponsored_transfer_above_the_balance` |

- **Result.** The 2,000 payments commit in one block, in 0.2 to 0.3 s. Beside the 448,000, other payments take up to 0.2 s.
- **Rejected.** Reading the balances for every sponsored transaction: it would arrive after the later transactions of its request that need no read.
- **Limits.**
  - Only transfers and exchanges are certain in the builder. The successors of a payment that needs the credit of a mint, a sweep, a capture or a void can wait for the next block (`payments_that_a_mint_funds_share_its_block`, an expected failure).
  - An unpayable transaction stays until it is the next of its lane and [no credit is pending](n-mempool-drops-before-a-credit.md), is evicted or expires.
- **Cost.** A commit records the credited accounts too, for 16 blocks: by calculation about 100 MB more with blocks of 50,000 distinct payments. [The latency is unchanged](cost-of-the-fixes-since-71430b70.md#the-bounds-of-the-gateway-and-the-mempool) in two of three runs.
- **More seeds.** In 5,000 seeds of the random test no balance left a fee unpaid. Seeds 512 and 817 reach a limit of F147: an ancestor's freeze or minimum fee had been replaced in the pool.
