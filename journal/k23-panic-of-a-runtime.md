# A panic in a custom runtime aborted one node after another

- **Found by** a review of the manual.
- **Symptom.** One transaction aborted a shard, and each retry the next one. In `CheckTransactions`, which any client may call, it aborted the leader.
- **Cause.** The node's hook aborts at every panic, because a node without one of its threads would stall. It did not tell the runtime's panics from its own.
- **Fix.** A node wraps its runtime, and continues a panic of a method on transactions with the payload `RuntimePanic`. Each job that calls the runtime stops that payload, and no other. A job that only prepares a block then has no result.
  A slice or the serial executor reports `SliceFailure::RuntimePanic`, and the leader refuses the block with `invalid_request`, as it does an oversized one. A check gets the same error.

| option | verdict |
|---|---|
| Give the transaction a status, as after an undeclared access | The chain would continue. But a panic from a poisoned lock or a failed thread is not deterministic, and would then commit a wrong root instead of stopping. |
| Stop every panic of those jobs, without a wrapper | It would hide the executor's own assertions, also from the simulator. |
| Retry on other shards | The runtime is deterministic, so each fails, and each is suspected. That is what protocol 6 gets, which has no such failure. |

- **Tests.** `panic_of_a_runtime_fails_only_its_block_or_check`, and the same for a compact runtime. Each panics in four steps, with whole and preloaded blocks.
- **Cost.** A program whose panics unwind has one more dynamic call and two thread-local writes for each call of the runtime. `kiroa` is built with `panic = "abort"`, and has no wrapper.
- **What remains.** Such a program cannot stop a panic, and the hook cannot attribute one on a thread that the runtime has started.
