# The check of an old index skips the genesis

- **Found by** a model-run reading of the gateway, and shown only in a unit test.
- **Symptom.** An index of `71430b70` that lacks records of the genesis is accepted, and an account that no block has changed would have the balance 0.
- **Cause.** The check for gaps compared only the blocks. A gap in a journal can lie within a large import.
- **Fix.** The first start also looks up every record of the genesis, and names the stripe that lacks one.
- **Limit.** It only warns if the genesis file is missing or cannot be confirmed, as on a restored cluster, because `71430b70` did not need that file again.
- **Test.** `index_of_an_earlier_release_that_lacks_a_record_of_the_genesis_is_refused`.
- **Cost.** One look-up for each record, once. It was not measured on a large genesis.
