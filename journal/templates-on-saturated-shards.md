# Templates on shards without spare time

## Problem

Without AVX-512 IFMA, a two-core shard needs about 15 µs for a transaction, so a peak batch is often not verified when its block is ordered. On such machines the first run of `a83484bb`
had a p50 of 171 ms against 126 for `71430b70`. I suspected the work before the ordering, which takes the same cores: the serial executor has a batch there too, and also receives and binds 11.5 MB of
[templates](request-templates.md). They save nothing if the requests wait for signatures anyway.

## Runs

Two production layouts of EPYC family 25 with AVX2, preloaded peak blocks with late messages, 50 a run, alternating, every root verified. A cell has p50 / slowest in ms.

| build | first layout | second layout |
|---|---|---|
| `71430b70` | 126 / 252, 143 / 286 | 124 / 271, 158 / 614, 141 / 280 |
| `a83484bb` | 116 / 422†, 100 / 172, 85 / 140, 84 / 115 | 169 / 458†, 108 / 226, 130 / 261 |
| without templates | 93 / 200, 89 / 188 | |
| without [shared verification](../docs/protocol.md#shared-verification) | 215 / 340, 232 / 352 | |
| without the cores that signatures leave to critical jobs | 106 / 220, 132 / 541 | |
| without those three, and without early records | 117 / 284, 118 / 293 | |
| summaries, records and templates after all signatures | 137 / 383, 66 / 432 | 114 / 230, 124 / 273, 122 / 218 |
| that, without templates | 101 / 204, 95 / 163 | 103 / 259, 94 / 143, 93 / 208 |

† The first run after the client had signed and written its blocks, as was the run of 171 ms. All three were the slowest of that build in their series. I did not isolate the cause; the client's writeback is the likely one.

## Conclusions

- **The lower priority is rejected** (`rejected/templates-after-signatures.patch`, on `400811b3`; it differs from the measured build in keeping summaries first). It gains nothing measurable.
  My guess is that the templates then arrive together with the requests.
- **Templates cost such shards about 15 ms,** and over 100 ms without shared verification, which moves the executor's signatures to other shards. With both, the build is still faster than `71430b70`.
- **Not built:** the leader could announce templates only while recent blocks were verified before their ordering. That is the remaining gain here.
