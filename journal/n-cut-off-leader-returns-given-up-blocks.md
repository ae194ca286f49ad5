# A cut-off leader acknowledged blocks that a recovery had given up

- **Found by** a model-run test of the clients.
- **Symptom.** After `kiroa recover --accept-data-loss` under the other coordinator, `submit` and `replay` of the lost blocks exited with 0 and committed nothing.
- **Cause.** A leader answered from its history without confirming its epoch. That is safe only while no commit is ever given up.
- **Fix.** A result, a record or a conflict at a height that was committed before the request waits until a quorum of one partition confirms the epoch.
- **Test.** `test_cut_off_leader_returns_a_result_only_after_a_quorum_confirms_it`.
- **Cost.** Such a request takes one more round of heartbeats: 1 ms and a round trip. A result stream pays that for each height. If no partition has a quorum, the request gets a retryable error, because the leader cannot distinguish that from a recovery. New commits do not wait.
