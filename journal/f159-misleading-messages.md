# Errors of the gateway and the wallet commands name the wrong cause

Model-run tests of the manual, of public bug reports and of the libraries' assumptions found these.

| symptom | cause | fix | test |
|---|---|---|---|
| Without a quorum, `the mempool is unavailable` | The mempool waited longer for the cluster than the gateway for the mempool. | It answers after 4.5 s, and the code is `cluster_unavailable`. | `submissions_without_a_quorum_name_the_cluster_and_only_large_ones_queue` |
| A missing signature is invalid hex | The parser knew no partial transaction. | It and `kiroa sign` name each account and the signatures that it lacks. | `errors_name_missing_signatures_accounts_and_repeated_members` |
| A repeated member is not named | One error covered every invalid account. | Its own error, in Rust and Python. | the same, and `test_repeated_member_is_named` |
| A member "is none" | The transaction did not describe its account. | The error says so, and names the flags. | the same |
| A damaged file of a k-of-n account is called a bad key file, and `kiroa sign` refuses the comments that `pack` takes | Any error of its parser selected the other format, and the commands read lines separately. | A file with `members` gets its own errors, and one function reads the lines. | the same |
| `kiroa top` counts a spare as unhealthy | Only `voting` counted. | `spare` counts too. | `test_top_counts_an_idle_spare_as_healthy` |
| OpenAPI has signed formats | `utoipa`'s default | Its feature `non_strict_integers`. That alone writes `u-int64`, which no generator knows, so the gateway corrects the name. | `bad_requests_get_errors_that_name_the_cause` |
| A byte order mark is refused | `serde_json` refuses it. | It is skipped. | the same |
| With `--max-transaction-rate` below 1,000, every proof gets 400 | A read cost more than any burst permits. | It costs at most the rate, and a page is that short. | `transaction_rate_below_the_cost_of_a_read_permits_proofs_and_pages` |
