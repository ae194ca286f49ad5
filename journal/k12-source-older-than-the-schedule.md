# A source that is older than the rules schedule (narrowed, not closed)

- **Found by** a review of the manual. A backup or export from before `1,2@15` was published gave a cluster with rules 1.
- **Cause.** Such a source equals, byte for byte, a current one of a chain that has scheduled nothing. Blocks do not name their rules either.
- **Change.** The settings record the directory through which they were read, and its revision. If the restoring host has a later revision of that
  cluster there, with another schedule, the command refuses and names `--rules`. That covers the operator's own machine, and the reproduction, which runs on one host.
  The command also prints the schedule and its source.
- **Still open** on any other host. The only complete fix is to require `--rules` for every state that is not yet under the last rules version.
  That breaks the documented restore of every chain with rules 1, at the worst moment, so we did not. A limit on the source's age fails too: the reproduction's is seconds old.
- **Tests.** `source_from_before_the_schedule_is_refused_on_the_host_of_its_cluster_directory`, and the expected failure
  `source_from_before_the_schedule_is_refused_on_another_host`.
