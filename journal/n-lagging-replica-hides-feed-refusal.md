# A lagging replica hid the feed's refusal

**Found by.** A model-run test of the clients.

**Symptom.** With one replica cut off at height 5 and height 10 dropped by the others, `stream_changes(10)` gave neither a block
nor an error.

**Cause.** In both clients, the lagging replica's empty answer restarted the timeout and erased its peers' refusals.

**Fix.** A refusal shows that the height is committed, so an empty answer then counts as a failure. The feed ends with a timeout,
because that replica may still catch up.

**Test.** `empty_answers_of_a_lagging_replica_do_not_hide_a_refusal`, in Rust and Python.

**Cost.** None.
