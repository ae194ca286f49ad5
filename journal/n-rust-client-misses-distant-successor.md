# A Rust submitter never reached a distant successor

- **Found by** a model-run test of the clients.
- **Symptom.** With a round trip of 300 ms to the successor of a cut-off leader, `kiroa submit` failed after 60 s with `partition 0 has no quorum`.
- **Cause.** The deposed leader refused each block at once. Each retry cancelled its poll of the successor after 250 ms, and selected the nearer coordinator again.
- **Fix.** A retry still waits 250 ms, but the poll continues in a task, and a later retry uses its result.
- **Test.** `submitter_leaves_a_deposed_leader_for_a_distant_successor`.
- **Cost.** Such a poll can outlive its call, and its client's last handle, by its timeout of 2 s.
