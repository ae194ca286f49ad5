# A client without a key exhausts the gateway's memory, disk or connections

- **Found by** model-run tests of the gateway and of the libraries' assumptions.
- **Symptom.** 150 unread pages of payouts took 3.2 GiB. Two million malformed strings grew the index by 206 MiB for good. 1,024 connections with unread responses stayed open, and nobody else got an answer.
  Two blocks of payouts took the queue of unwritten blocks to 1.5 GB.
- **Cause.** Every limit was a count: of a page's transactions, of connections, of queued and recent blocks. Rejections and the time of a write had none.

| resource | fix |
|---|---|
| memory of requests | Bodies, submissions, and pages with proofs each reserve from a budget before they allocate. A response owns its reservation until hyper has written it. A page ends at 512 KiB of transactions. |
| memory of the index | Unwritten blocks have a budget in bytes, and recent blocks one in receipts. A single larger block passes alone. |
| disk | Rejections are in two databases of 100,000, and a new one replaces the older. The database of an earlier release is the first of those. |
| connections | A response must be read within 30 s in all. While a client waits for a connection, no other is kept alive. |

The same scripts now take 8 MiB of memory and 18 MiB of disk, and leave no connection open.

## Options

- One budget for everything would let unread pages stop payments, and a request that holds a part while it waits for more could deadlock. So there are several, taken in one order.
- A queue in order lets large requests delay small ones. Each connection therefore has 64 KiB and 16 transactions of its own.
- Reserving a body by its `Content-Length` let a head alone take 2 MiB, and made small chunked requests wait. A body now reserves once 64 KiB have arrived. It is copied into one buffer, because axum keeps a list of its chunks, however small.
- A timeout for each write, as first suggested, lets a client keep a response by reading a few bytes every 29 s.
- Keeping only `nonce_used` and `expired` for good would bound nothing: a body with another's address and no valid signature gets both. A cache in memory would lose a rejection at a restart.

## What remains

The gateway has no identity of a client but its address, and behind a proxy not even that. A client can still occupy a budget for 20 to 30 s at a time, and so delay other large requests. It can also fill the
connections, for which others then wait in order.

- **Tests.** Those of `gateway/bounds.rs`, `server/budgets.rs` and `server/connections.rs`, and `recent_blocks_are_bounded_by_their_receipts`. The queue of unwritten blocks has only the test of `Budget`.
- **Cost.** A page can be shorter than `limit`. A page of 1 MB needs a link of 280 kbit/s. After 100,000 later rejections, a look-up can give `unknown`; a submission still gives `rejected`.
