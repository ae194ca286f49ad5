# `replace-host` refused the only host of a cluster

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With three replicas on one host, it failed with `replicas never share a host`.
- **Cause.** Replicas may share a host only if it has all state nodes. The leaving replicas on the old host made the cluster look distributed.
- **Fix.** The rule does not apply if the replaced host has every replica that is not leaving.
- **Wrong guess.** At first the leaving ones counted. A model-run test then could not replace a mistyped new host, or go back.
- **Test.** `only_host_of_a_cluster_is_replaced_although_its_replicas_share_it`, `successor_of_the_only_host_is_replaced_before_its_replicas_have_started`.
