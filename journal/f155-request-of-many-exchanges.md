# A request of many exchanges always gets 503

- **Found by** model-run tests of the gateway and of the public interfaces.
- **Symptom.** 128 exchanges of 16 legs in distinct assets got `mempool_unavailable` at every attempt.
- **Cause.** The service bounded the keys of a check by its bytes, at 21 for each key. A leg has 4 keys in 76 bytes.
- **Fix.** It counts the accesses that the ledger declares.
- **Test.** `request_with_more_keys_than_one_check_takes_gets_a_state_for_each_transaction`.
- **Cost.** The keys of each submitted transaction are hashed once more.
