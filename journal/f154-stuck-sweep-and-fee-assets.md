# A stuck sweep blocks every lane, and fees of different assets are compared as numbers

- **Found by** model-run tests of the gateway and of the public interfaces.

| symptom | cause | fix | test |
|---|---|---|---|
| With a sweep behind a nonce gap, a payment of 1 in another lane got `fee_unpaid` for 10 minutes. | Every stored transaction reserved its debit for the whole account. | Only those without a gap before them do. The others count against their own lane, and [the builder](f147-unpaid-transactions-in-blocks.md) settles what a filled gap overcommits. | `sweep_behind_a_gap_delays_no_other_lane`, `transactions_behind_a_gap_reserve_only_against_their_own_lane` |
| A payment at an asset's minimum of 10^9 preceded one at 1,000 times the minimum of asset 0, and no fee in asset 0 replaced it. | Order, eviction and replacement ignored the asset. | They use the multiple of the asset's minimum fee, or of 1 if that is 0. The pool keeps each minimum until a block changes one, so a plain payment still needs no read. | `fee_at_a_high_minimum_yields_to_a_multiple_of_a_low_one`, `fees_are_compared_as_multiples_of_the_minimum_of_their_asset` |

- **Rejected.** Ranking exempt transactions first: any issuer could then fill every block for nothing. One that is in a hurry can pay a fee.
