# Key files and custom statuses in the Python client

- **Found by** a model-run reading of the clients.
- **Symptom.** A saved key could vanish in a power loss. During a rotation, a client could load the old key with the new certificate. `list_statuses` raised `IndexError` above status 11.
- **Cause.** `save` did not sync the directory. The pair was checked in a second read of the files, and not at all at the start. `Status` had only the values of the ledger.
- **Fix.** `save` syncs the directory. Every load checks the pair, and that the files still hold the loaded bytes. `Status` has a value for every byte.
- **Tests.** `test_saving_a_key_syncs_the_file_and_then_its_directory`, `test_client_never_adopts_a_key_with_another_certificate`, `test_statuses_of_a_custom_runtime_are_listed`.
- **Cost.** Opening a client between the replacement of its key and that of its certificate raises `ConfigurationError`.
