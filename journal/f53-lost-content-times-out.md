# F53: `Speculate` and `Finalize` got only `timeout` for lost content

- **Found by** model-run tests of execution and of recorded histories.
- **Symptom.** A proposal without its runs, or with an ancestor without its batch, never got the error on which
  clients send the whole block.
- **Cause.** Three checks each looked at one session: the waiter's own, or the lowest final one while it was
  unconfirmed.
- **Fix.** At its deadline a waiter gets the error of its lowest ancestor, itself included, that lacks content.
  A submitted block gets the retryable `stalled` for an ancestor's batch, because that has its own submitter.
- **Tests.** `speculate_and_finalize_report_the_missing_content_of_an_ancestor`.
- **Cost.** None.
