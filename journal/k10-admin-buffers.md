# K10: an admin client's calls and buffers had no bound

**Found by.** The audit of inputs ([input-audit.md](input-audit.md)).

**Symptom.** Each of 131,072 streams could hold a buffer of 72 MiB, even while idle.

**Cause.** Only blocks that had arrived whole were counted.

**Fix.** An admin client has at most 8,192 calls. A block reserves its buffer from a budget of 1 GiB when its length
arrives, and a stream frees its buffer after 1 s without a message. Runs and batches have a second such budget, because
blocks wait for them. Excess gets `busy`: a waiting message would fill the connection window that admitted ones need.

**Tests.** `incomplete_blocks_and_runs_are_bounded_in_bytes_p5`, `unfinished_calls_of_admin_clients_are_bounded_p5`,
`p5_idle_stream_returns_its_buffer_to_the_budget`.

**Cost.** At most 14 streams receive or hold a 64 MiB block at once; more feeders of such blocks get `busy` and retry. A
block after a pause of 1 s pays page faults. Small requests are bounded only by their number: 8,192 of 256 KiB for each
admin client.
