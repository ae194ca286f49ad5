# F9: a new cluster adopted or emptied the old cluster's directories

**Found by.** A model-run test of backup and restore.

**Symptom.** Bundles that were installed on the old hosts, as the manual said, served the old chain as ready. With
another base height, every replica deleted `base.snapshot` and quarantined the old files.

**Cause.** Only `identity` named the cluster, and the copy replaces it. A start preferred any manifest to the
marker, and removed the marker before recovery.

**Fix.** The manifest stores the identity that wrote it, and a mismatch is foreign. Files that name no owner,
because a release wrote them or the manifest is lost, are accepted beside a marker only if they are those of an
interrupted first load; their first header must also equal the base. These checks precede every write, and the
marker goes only after recovery. The Install procedure moves an old directory away. A released directory that has
already adopted an old chain with the same base cannot be recognized; the changelog gives the check.

**Tests.** `bundle_of_another_cluster_is_refused_beside_any_used_files`,
`identity_of_another_cluster_is_refused_without_its_marker`, `bundle_of_the_same_cluster_keeps_the_state`.

**Cost.** Directory format 3, which earlier builds refuse. A released directory over which its own bundle was
copied is refused until the marker is deleted.
