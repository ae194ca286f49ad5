# K34: a paused node got SIGHUP, and the run failed its `exit` rule

- **Found by** runs of `kiroa chaos` and `kiroa-checker` in the background.
- **Symptom.** A paused node ended with SIGHUP when the shell that had started the run ended.
- **Cause.** The nodes shared the run's process group. Linux sends SIGHUP when a group with a stopped member becomes
  orphaned. A script that ended such a shell during a pause failed 2 of 2 runs, and passed under `nohup`.
- **Fix.** The nodes of `kiroa chaos`, `kiroa bench` and the end-to-end tests get their own process groups, and those of
  the checker their own sessions. `kiroa up` pauses no node and keeps one group, which scripts signal as a whole.
- **Tests.** `paused_node_survives_the_end_of_the_shell_that_started_the_run`, `node_has_its_own_session`. The first
  replaces an expected failure that sent SIGHUP itself: that is a kill, which the `exit` rule must still report.
- **Cost.** Ctrl-Z stops such a command, but not its nodes.
