# F124: a container's limit and `memory.high` were ignored

**Found by** a model-run test of libraries. With a limit of 1 GiB, a state node took a share of 63 GiB.

**Cause.** `sysinfo` joins the mount with the path in `/proc/PID/cgroup`, which a container of cgroup v1 does not have, and never reads `memory.high`.

**Fix.** The node takes the lowest limit of its group and of every ancestor, up to the root of the mount, where such a container has its own. A fallback to the library's root limits would still have missed `memory.high`.

**Test.** `lowest_limit_of_the_control_group_and_its_ancestors_applies`. **Cost.** None.
