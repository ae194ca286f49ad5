# A stale bundle gives the wrong rules

- **Found by** a model-run test of the gateway.
- **Symptom.** Under rules 2, the status had version 1 and no authority, and blocks had no timestamp.
- **Cause.** The gateway, the sequencer and the signing commands read the schedule from their own `cluster.toml`.
- **Fix.** They ask the coordinator. The gateway does so after each new block, and publishes the schedule with the indexed height.
- **Rejected.** Asking for each status request, which would fail whenever no coordinator answers.
- **Test.** `stale_bundle_on_a_host_without_ca_certificates_follows_the_rules_of_the_cluster`. It does not cover the signing commands.
- **Cost.** One call for each block interval of the sequencer, and one for each block of the gateway. If the leader fails just after a commit, the gateway reports that block after the failover.
