# `replace-host` refused the only host of a cluster

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With three replicas on one host, it failed with `replicas never share a host`.
- **Cause.** Replicas may share a host only if it has all state nodes. The leaving replicas on the old host made the cluster look distributed.
- **Fix.** If the replaced host had every state node, it does not count for that rule.
- **Test.** `only_host_of_a_cluster_is_replaced_although_its_replicas_share_it`.
