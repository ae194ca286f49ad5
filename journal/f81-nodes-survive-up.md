# F81: nodes survived SIGKILL of `kiroa up`

**Found by.** A model-run test of libraries and the operating system.

**Symptom.** With `CAP_SYS_NICE` on the binary, every node kept running.

**Cause.** The kernel clears the parent-death signal when it executes a file with capabilities.

**Fix.** The supervisor passes its process id in `KIROA_SUPERVISOR_PID`. The node sets the signal again, and exits if
that process has already ended.

**Tests.** `node_that_lost_the_parent_death_signal_ends_with_its_supervisor`.

**Cost.** None.
