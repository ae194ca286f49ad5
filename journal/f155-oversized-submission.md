# An oversized submission is reported as an unavailable gateway

- **Found by** a model-run test of the libraries' assumptions.
- **Symptom.** For a body of 16 MB, Python got `Broken pipe` instead of 413, and resent it until its timeout.
- **Cause.** The gateway closed the connection with unread input, which resets it. `http.client` reads only after it has sent everything. Any answer before the end of a body had that effect, such as 429.
- **Fix.** After its last response, the gateway shuts down its side and discards input until the client closes or pauses for 2 s, for at most 30 s. Both clients also take a proxy's 413 as final.
- **Rejected.** A size check in our clients would leave every other client with the reset.
- **Test.** The end of `test_payments_commit_while_the_devnet_starts_and_are_found_again`.
