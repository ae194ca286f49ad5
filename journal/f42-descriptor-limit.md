# F42: idle connections ended a state node

**Found by.** Model-run tests of libraries and of operations.

**Symptom.** Under `ulimit -n 1024`, 1,024 idle connections made the next `open` of the storage fail, and the node
exited.

**Cause.** The connection budgets, 3,264 in all, ignored `RLIMIT_NOFILE`.

**Fix.** Below a hard limit of 8,192 the budgets shrink in proportion. An evicted connection closes only when its task
runs, so the listener also closes any connection whose descriptor is in the highest eighth of the limit.

**Tests.** `idle_connections_leave_descriptors_for_files_and_peers`.

**Cost.** Fewer client connections under a low limit, and one system call for each accepted connection.
