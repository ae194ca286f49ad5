# F118: `CheckTransactions` refused retained versions, and a deposed leader answered it

**Found by** model-run tests of the core and of recorded histories.

| how it showed | cause | fix |
|---|---|---|
| With `retained_version_count` above 256, a parent 300 blocks old got `not_retained`. | The coordinator looked only at its own recent headers. F33 was the same mistake in `GetRecords`. | It asks a replica for the header, compares the version, and lets the replicas decide on retention. |
| A leader that was cut off returned its old height as the latest, if no transaction declared a key. | Only a read of keys confirmed the epoch. | A read at a version waits for a confirming round without keys too. |

The first read of a check only selects the version, and stays unconfirmed: the second read confirms it, and another round would double the call's latency.

**Tests.** `read_below_the_recent_headers_reaches_the_replicas_if_their_header_has_its_version` and `read_without_keys_at_a_version_is_answered_only_after_a_confirmation`.
