# Sending most of a request before its block is ordered

## Problem

A preloaded `skewed` block of 300,000 took 55 to 60 ms from its plan to its last output, against a limit of 17. A trace of `36d0cf22` on quiet hosts of the
production layout, where it took 31, showed the parts, in ms after the manifest (half / last):

| programs arrive | requests leave | requests arrive | replies leave | outputs leave |
|---|---|---|---|---|
| 12.7 / 14.2 | 16.5 / 21.4 | 26.1 / 30.5 | 37.6 | 38.8 / 43.1 |

The largest was the transfer of 6.1 MB to the serial executor, about 9 ms. Of those bytes, 2.8 MB are identities and about 2.4 MB slots and records, and a batch alone determines both.
[An earlier estimate](peak-latency.md#not-built) of 0 to 3 ms for sending them ahead assumed that the rules overlap with the transfer. They do not, because all requests end together.

## Options

| question | options | choice |
|---|---|---|
| Where does the gain come from? | Several executors; fewer dependent transactions; work before the ordering. | The last. `skewed` is one conflict component, so the rules do not divide, and executing fewer needs knowledge of the ledger. Neither was built. |
| Which keys get an identity ahead? | All; those that the batch modifies. | The modified ones. A read-only key is rarely shared, and it then travels as the fee key does, in the request. |
| A record depends on the verdict and the height. | Wait for the signatures; call `append_record` with an assumed verdict; a new method with a default. | `append_expected_record`. Waiting would send all templates just before the block, and an assumed verdict could make an existing runtime parse garbage. The slice replaces each record that differs. |
| How is a template named? | By batch, seed and height; by the digest of its bytes. | The digest. The executor then needs no rule about seeds, builds or senders. |
| What happens at a miss? | The slice builds the full request; it sends the template with the short one. | The second: twice the bytes, but no second pass over state that the slice has freed. A slice sends a short request only after a confirmation, and hears of an eviction, so only a restart or a backup executor misses. |
| Which batches get one? | All; by the shard's last slice; by the batch's own conflicts. | The last. `uniform` would send about 19 MB to save almost nothing, and a block's first slice has no dependent transaction whatever its content. |
| Do values travel ahead too? | They are most of the remaining 0.9 MB. | No. They would be sent again after each commit. |

The two forms of a request have different rounds, so a backup's full request is no divergence. Their cells have the same order, so the replies are equal, and slices still compare those.

## Results

`cargo bench -p kiroa-shard --bench lone_block`: 16 slices, 2 million accounts, caches flushed. The machine had a load average of 50 to 150, and one binary's times varied by half between runs.
So each row gives the executor's time as a ratio to full requests in the same run. The bytes are exact.

| change | requests, KB | replies, KB | executor's CPU, short / full | other effect |
|---|---|---|---|---|
| `36d0cf22` | 6,091 | 587 | | |
| templates, decoded to 43 B a transaction ([rejected](rejected/decoded-request-templates.patch)) | 924 | 587 | 1.67, and 1.28 | |
| templates in their wire form with an index, 24 B (`ea317e3d`) | 924 | 587 | visiting the items: 0.98 of the rules' time, from 1.17 | A slice's request takes 1.4 ms instead of 2.3. |
| every identity gets its cell before the chain starts (`a1e3f202`) | 924 | 587 | 1.0 to 1.2 | |
| replies omit successes and unreported cells (`4f87d2c0`) | 924 | 307 | | Replies of overlapping blocks shrink by 5% to 20%. |
| only identities of two templates get a cell (`67acd79c`) | 924 | 307 | 0.9 to 1.1, and once 1.4 | Loading a slice's values takes 0.19 ms instead of 0.35. |
| the template of a waiting request is prefetched ([rejected](rejected/prefetch-waiting-templates.patch)) | | | 0.6 and 0.9 ms less, and 2.1 more, in three pairs | |

`9017b4e4` builds the index of a slice's retained keys once instead of for both parts of its output. That removes about 35,000 insertions after the reply, and was not timed by itself.

On the production layout with slower processors and only `ea317e3d`, the median request arrived 2.1 ms after the median one left, against 9.6 before on the faster ones.

I had expected templates to lower the executor's CPU time, and at first they raised it by a third or more. A full request is fresh and dense. A template is cold, has every transaction and key,
and needs one more lookup for each slot. Binding ahead only wins that back. With a cell for every identity, the shared cells, about a fifth of them, were spread over about 8 MB.

## Costs

- The executor receives 11.5 MB before each such block, in 16 messages, and binding takes it about 18 ms. A block that arrives during a binding waits for that job, about 1 ms.
- A shard spends about 3 ms on a template, by estimate. Templates wait while blocks overlap, so a backlog sends none.
- Finding and loading cells are now two passes. At a depth of 16 the profile shows 4% more for the executor; four timed pairs ranged from 4% to 30% more, on a loaded machine.
- A batch that names the block's fee recipient declares again, and sends a full request.

## What stands in the way

The executor still needs 8 ms of one core for a peak block here, and 12 to 15 on the slower machines. The rules are about 40% of that, and visiting the items 35%. All of that work follows the slowest
earlier slice, whose host often has its time stolen. Decoding waiting requests on the second core would take about a third off that path, by estimate. It was not built.
