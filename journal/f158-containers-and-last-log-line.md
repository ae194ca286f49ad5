# Signals and read threads in a container, and the last line of a log

Model-run tests of libraries and of membership changes found them.

| symptom | cause | fix | test |
|---|---|---|---|
| As process 1, a shard, the backup, the sequencer and the gateway ignored SIGTERM | That process gets only signals that it handles. So did every other long command, and a replica while it read its genesis. | Process 1 installs a handler at its start, which exits with 128 plus the signal's number unless the command has installed its own. | `test_sigterm_ends_each_server_as_the_first_process` |
| Without io_uring, blocks waited for read threads at niceness 19 | The first reader created them, and could be a query. | A disk thread creates them at a state node's start. | `test_read_threads_have_the_priority_of_blocks_if_a_query_reads_first` |
| Other lines followed the cause of an exit, in 1 of 19 to 50 exits | Jobs still ran and logged. A full queue could also drop the cause. | The log always takes the last line, and none after it. | `blocked_destination_loses_only_counted_lines` |
| The line `restarting the process` could be lost | The process was replaced before its log queue was written. | It waits for that queue, for at most 1 s. | `restart_loses_neither_a_delayed_signal_nor_a_queued_log_line` |
| A node that restarted itself during a clean stop kept running | The old process had consumed the signal. | The handler records the signal. Before the replacement, the process restores the default actions, and ends if it has one. | the same |

**Cost.** Without io_uring, a state node that never pages has 64 idle threads.
