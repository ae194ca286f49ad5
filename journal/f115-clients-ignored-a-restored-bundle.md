# F115: running clients ignored the bundle of a restored cluster

**Found by** a model-run test of the clients.

**Symptom.** After an import, the new bundle was copied over that of running clients. Both libraries kept getting blocks acknowledged by the abandoned cluster, and later timed out with a retryable error.

**Cause.** They compared their history with that of the last `cluster.toml` that they had *loaded*. A restore has a new cluster id, so its file was refused as a successor and changed nothing.

**Fix.** They compare it with that of the last valid file, if that is of another cluster. They still load nothing from it. An older file of the same cluster changes nothing, as before.

**Tests.** `running_client_fails_once_its_directory_has_the_bundle_of_a_restored_cluster`, `test_running_client_fails_once_it_has_the_bundle_of_another_cluster`.

**Cost.** A bundle of another cluster that is copied by mistake fails the client's calls until the right one is back.
