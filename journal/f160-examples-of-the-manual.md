# Commands and sentences of the manual do not work

- **Found by** a model-run test that followed the manual.
- **Symptom.** The tutorial's restart did not wait for the gateway. The exchange and the capture of docs/administration.md failed. Ten sentences and messages were false or named no cause.
- **Cause.** Only the tutorial's first run had a test. Its wait saw the previous `devnet.txt`. The other page never created asset 8 or set `HOLD`.
- **Fix.** Both pages are corrected, and run as written. So are the sentences on `--rules` for a join and for `kiroa reference`, on timestamps in the count of transactions, and on holds in a supply. A restore from a missing directory says so.
  `not_retained` mentions a restore, but still not the lowest height, which would change the message's encoding.
- **Tests.** `tutorial_network_starts_again_with_the_same_commands`, `administration_examples_succeed_in_order` and `restore_from_a_missing_directory_names_the_cause`.
