# Proposals that could not execute delayed other requests

- **Found by** a model-run test of the core.
- **Symptom.** 14 proposals of 34 MiB descended from a manifest without runs. `Finalize` of an executed rival took
  3 s, and some `Speculate` calls got their error after twice the request timeout.
- **Cause.** Every command waited in one queue for a share of 256 MiB, and held it until its response. Proposals
  may have 512 MiB. The request timeout started only after that wait.
- **Fix.** Only `SubmitBlocks` takes a share. `Speculate`, `Finalize`, `Abandon`, `TakeOver` and
  `ReportStopped` reach the machine at once, which bounds proposals and waiting requests with `busy`. The content
  of unanswered unary calls has a separate budget of 1 GiB, which refuses with `busy` and has no queue.
- **Tests.** `proposals_that_wait_for_a_missing_run_delay_no_other_request`.
- **Cost.** Above 4,096 waiting requests, the next gets `busy` instead of waiting. Submissions above 256 MiB still
  wait for earlier submissions, which is the documented flow control.
