# Python's `Gateway` raises `KeyError`, `TypeError` and `AttributeError`

- **Found by** model-run tests of public bug reports, of the libraries' assumptions and of the manual.
- **Symptom.** A proxy's JSON error ended `commit_transactions` instead of being retried. An address in hex gave `'str' object has no attribute 'hex'`.
- **Cause.** The client indexed any JSON as a gateway's, for status 200 too, and checked no argument.
- **Fix.** One function parses every response, and any other shape is the retryable `unavailable`. Both clients retry 502 and 504 whatever the body, and check the number of results. An argument that is not bytes gets a `TypeError` with its name.
- **Tests.** `test_answers_of_a_proxy_are_retried_unless_they_refuse_the_size` and `test_text_in_place_of_bytes_names_the_parameter`.
