# F85: a process forked beside a Python client aborted

- **Found by** a model-run test of the clients.
- **Symptom.** About 1 in 40 workers failed a check in `ev_epoll1_linux.cc`; 1 in 10 with grpcio 1.80.1.
- **Cause.** Unless `GRPC_ENABLE_FORK_SUPPORT` is set, gRPC's core restarts its threads in the child, but the
  Python layer does not pause its own before the fork. The child's threads then use a poller that a vanished
  thread holds, and the parent's connections. The abort needed no call by the child.
- **Fix.** The package sets that variable to 0 unless it is set. With 1, the script did not finish in 30 s,
  against 4 s. A child of a process with a connected client gets a `KiroaError` that names the fork, and a
  child of one whose clients are closed works.
- **Tests.** `test_forked_worker_gets_an_error_only_beside_a_connected_client`.
- **Cost.** Workers that were forked beside an open client, and mostly worked, must be spawned. The variable
  applies to the whole process. grpcio 1.80.1 reads it on import, so there `kiroa` must be imported before
  `grpc`.
