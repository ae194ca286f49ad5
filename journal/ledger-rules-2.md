# Ledger rules 2

## Problem

A payments chain could not launch on rules 1. A leaked issuer key could not be replaced, no asset could be added, an
issuer without a balance could never pay another fee, and 996 of 1,000 payouts from four workers failed on their nonce.
The constraints were that rules 1 keep their results, that a plain transfer declares no more keys, and that a preloaded
batch is declared before its height is known. The options below were weighed on paper; only the chosen ones were built.

## Where the schedule is

| option | verdict |
|---|---|
| in the state, set by a transaction | rules 1 have nobody who may send it, and the header hash needs the schedule without the state |
| compiled in | one binary serves every chain |
| `rules` in `cluster.toml` | chosen: the stored-rules fence already refuses a node with another schedule |

`1,2@1` has the same digest as `2` but other records, so it is refused. A restore does not adopt a snapshot's schedule, because
that ends at the snapshot's height, and a validator would silently lose a change that is still ahead.

`Ledger` was a unit struct that programs use as a value. A constant of that name keeps them compiling.

## The first authority of an upgraded chain

An address in `cluster.toml` would not be under the header hash, so two validators could disagree unnoticed until the first
administrative transaction. The issuer of asset 0 follows from the state. The cost is that a chain without that asset has no authority, and that one
whose key for it has already leaked has a race.

## A minimum fee for each asset, without another key

| option | verdict |
|---|---|
| read the config and a fee record | a seventh key for every transfer |
| a table in the config record | 64 bytes hold four assets |
| write every asset's record at the change | a block has no writes outside its transactions, and the state cannot list its assets |
| a new transaction format that reads the asset's record | the old format would evade the fee |
| each asset has its own config, and asset 0 has the old one | chosen |

**This misses the goal in one case.** On an upgraded chain, a transfer in an asset other than 0 reads both configs, since its own may
be absent. That is 7 keys instead of 6, of which the extra one is shared by the whole block, and it takes the general path
instead of the compiled one. The declaration does not depend on the height, because the asset's config is absent before the change.

## An issuer that can always act

A fee of 0 from the permitted sender skips the minimum and the frozen flags. Waiving the flags at any fee would let a frozen
authority move its funds to a fee recipient. A free transaction of any other sender fails before it uses its nonce, so it adds no state.

A first list of stuck states missed two. A thief can freeze the address that becomes the next issuer, so an issuer may now clear its own flag. A thief
can also mint 2^64 - 1 to itself, after which nobody can mint, so `burn_frozen` exists. A mistyped authority would be final, so the
new one signs as the fee payer, which needs no second transaction and no pending record.

## k-of-n accounts

A record of signers would allow rotation at one address, but every transfer would have to read it, or a flag in the body would
have to say so, and signatures could no longer be judged without the state. The mempool relies on that. An address that is the hash of its policy
needs no key. The authorization is outside the id, so any k members give the same id. The signature count is not
charged: a transaction has at most 32, against 256 outputs.

## Lanes

Putting the lane in the nonce's high bits needed no new field. But before the change such a transaction would get `invalid_nonce`, which the
mempool takes as a future nonce and would have put into every block. A flag makes it `malformed` instead.

## Kinds

The new kinds first continued from 5. The dense vector uses 5 as its unknown kind, with a payload that `burn_frozen` accepts. Its results
did not change, but three tests that parse it without a height failed, as users' code would have. The new kinds start at 16.

## Exchanges

Only the sender uses a nonce. One nonce for each payer would let any of them cancel, but the mempool's queues and the gateway's `rejected` both rest on one nonce for
each transaction. Each balance must cover its legs before any credit. That needs no undo, and makes the result independent of the order of the legs.

## Holds

A hold's key comes from its payer, lane and nonce. An id that the payer chooses could be used again, so that a late capture would take a newer hold. The
transaction's id with the payer and the asset would exceed one hash block. A block has no writes outside its transactions, so an expired hold needs a void.
Holds brought back the stuck issuer: a thief could hold the largest supply for ever. So the issuer may void any hold, without a fee.

## Cost on the hot path

`measure_transfers`, an example of `kiroa-ledger`, gives the shortest of 300 times for 1,000 uniform transfers. These are three alternating runs of release
builds, in ns for each transfer. The machine was overloaded.

| build | declare | encode the record | execute the record |
|---|---|---|---|
| before rules 2 | 115.5, 115.5, 116.7 | 22.1, 22.0, 22.0 | 20.1, 20.1, 20.0 |
| rules 1 now | 119.5, 120.3, 120.2 | 27.5, 27.6, 27.6 | 20.1, 20.3, 20.1 |
| rules 2 | 140.8, 119.1, 118.9 | 25.7, 25.7, 25.7 | 20.3, 20.3, 19.9 |

Execution, the only serial step, is unchanged. The two parallel steps together cost 6 to 10 ns more, beside several microseconds for the signature.

On a cluster (`benchmarks/rules.sh`), three alternating runs gave 1.50, 1.42 and 1.52 million transactions/s under rules 1, and 1.41, 1.41 and 1.47 under
rules 2. The medians differed by 5.7%, but the runs of one version by 7%. Eight more runs each, which `docs/administration.md` has, gave 1.4%. Nothing was changed between them for this.

## A sponsor risks only the fee

An exchange lists each signer once, so the fee payer's signature also authorized every leg that it paid. Under rules 1 a sponsor
needs to check only `fee`, and such a sponsor could have lost every asset after an upgrade. An independent reading of the specification
found that. Such an exchange is now malformed. A second signature by the same key was rejected: both would sign the same bytes, so the
sender could copy the first.

## A signature counts for one account

The same cause remained for k-of-n accounts. Every signature covered one message, so it counted in every role of its key. A sponsor that
was a member of a 1-of-2 account, and checked only `fee` and that it was not the sender, also approved any transfer from that account. The
members of two accounts could not approve a leg of one without the other either. The account's address does not show its members.

| option | verdict |
|---|---|
| a transaction is malformed if one key has two roles | the sender omits the other signature of a k-of-n sponsor, and a member could not sponsor its own account |
| members sign the account's address and the body | a third part in every `SignedMessage`, on the hot path |
| members sign the account's index among the signers, and the body | chosen: the body fixes the signers, and the 18 prefixes are a static table |

`kiroa sign` signed every role that the partial transaction named, and its author chooses those. It now needs `--for` if there are several.

## An exchange in a free asset

An exchange pays the minimum of its fee asset for each leg. With one asset whose minimum is 0, an exchange of one leg was a free transfer of any other
asset, even without a balance in the free one. That defeats a minimum for each asset.

| option | verdict |
|---|---|
| the fee asset must be that of a leg | a leg of one unit evades it |
| each leg pays its own asset's minimum from its amount | the authority could take signed amounts by raising a minimum |
| a signed fee in each leg | a new encoding, and the mempool would have to reserve every payer's balance |
| the fee asset's minimum must be the highest | amounts of different assets are not comparable |
| a minimum of 0 pays only for legs whose minimum is 0 | chosen: one more read key for each leg |

Minimums above 0 remain alternative prices, so the cheapest one bounds what an exchange costs. The authority sets them all.

## The independent ledger

The checker's ledger was extended from `docs/ledger.md` alone, before its author opened `crates/ledger`. At its first run it agreed with `70b27b13`, and then on
1,022,977 transactions of 190 chains (`--seed 100`). Four sentences needed a guess, and each guess was right: whether a fee payer that is the sender signs twice, whether the
balance "after the fee" includes the fee's credit, which receipts have an id, and whether `set_issuer` keeps the supply. The page now says so.
Both finds above came from that reading. Their rules were added to the page, then to both ledgers, by the same author.
After them, 1,029,929 transactions agreed (`--seed 1`). Removing either rule, or that of the sponsor's leg, fails the comparison of 8 chains.
Three runs of `kiroa-checker run`, with rules 2 or a change to them, found no violation in 23 episodes of kills, pauses and link faults on local processes.
