# A memo search replaces invalid UTF-8

- **Found by** a model-run test of the clients and connectors.
- **Symptom.** `?memo=caf%E9` returned a payment whose memo ends in U+FFFD, and omitted the right one.
- **Cause.** The query parser decodes lossily.
- **Fix.** Such a query gets 400, which names `memo_hex`.
- **Rejected.** Refusing U+FFFD after parsing, which is a valid memo.
- **Test.** A case of `bad_requests_get_errors_that_name_the_cause`.
- **Cost.** None.
