# `transaction submit` reports two successes for one payment

- **Found by** a model-run test of the clients, as a lead. It was repeated with `71430b70`.
- **Symptom.** Two equal `kiroa pay --gateway` commands appended to one file. `submit` printed `success` twice and exited with 0, but the recipient got one payment.
- **Cause.** `pay` submits nothing, so both got the same nonce and id. `submit` printed the state of that id for each line.
- **Fix.** `submit` refuses a file that has one id twice, before it sends anything. `kiroa pack` still accepts one, because the second copy gets a failed receipt.
- **Test.** `submit_refuses_a_file_that_repeats_a_transaction`.
- **Cost.** A script that repeats a line on purpose must remove the copy.
