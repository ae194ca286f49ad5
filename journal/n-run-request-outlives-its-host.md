# A run that was sent to a crashed shard was not requested again

- **Found by** the simulator, in 4 of 120 timings of the scenario of F23.
- **Symptom.** After all shards restarted under a backlog, nothing committed for over a second, until a retry.
- **Cause.** A sender serves each request once, and a host with an open request gets no other. A request that was served
  to the shard's previous process stayed open.
- **Fix.** While a shard is disconnected, the attempts forget which runs were requested for it or sent to it again. The next
  poll that finds a run missing asks for it.
- **Test.** `backlog_of_uploaded_blocks_commits_promptly_after_all_shards_restart_p5`, now with 40 timings, fails without it.
- **Cost.** A shard that was only cut off can get a run once more for each disconnection.
