# Large requests take memory outside the gateway's budgets

- **Found by** a model-run test of the gateway, which reached 1.5 GiB with a thousand connections, and by reading for its cause.

| symptom | cause | fix | test |
|---|---|---|---|
| A body of 1.8 MB got an error of 4.8 MB, which a connection can keep for 30 s. By calculation, a thousand could hold over 10 GB. | The JSON parser quotes an unexpected string or field name, and no budget covers an error. | Every error's message ends after 4 KiB. | `error_quotes_only_the_start_of_a_large_request` |
| A thousand lists of 690,000 empty strings took 1,163 MiB on 17 cores, and now 624 MiB. | Each thread stored the whole list before it compared its length with the limit. | Entries above the limit are only counted. | `list_above_the_limit_is_refused_before_it_is_stored` |

## What remains

- A thousand valid requests of 2 MiB took about 690 MiB. [The budgets](f148-gateway-bounds.md) allow three times 256 MiB and about 320 KiB for each connection. The parser's message still exists briefly, once for each thread.
- 200 uploads that stall after 64 KiB take the budget for bodies, and another address's large request gets `timeout`. `gateway/stalled_uploads_refuse_large_requests.py` is expected to fail.
  These options were considered, and not built:
  - A share for each address limits all clients of a proxy together, and the manual requires a proxy for a public gateway.
  - Reserving only what has arrived lets partial bodies wait for each other, and a client then needs only to send more.
  - A minimum rate cuts off slow honest clients, and the stalled ones can connect again.
