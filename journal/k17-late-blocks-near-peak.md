# K17: blocks miss their slot near peak throughput

- **Found by** the measurements on separate machines.
- **Symptom.** At 80% of peak at `f441bb9`, a block took 318 ms without a fault, 309 to 808 ms with a failed shard or
  replica, and 1,024 ms with a killed coordinator. On 64 shards at `756bec4`, a killed serial executor cost 786 ms.
- **Cause.** The median at that load is already 236 ms, and the remaining 20% of capacity drains a fault's backlog slowly.
- **Open.** Only a shorter pipeline or a higher peak would keep the promise, and neither was attempted. The table of
  promises claimed the limit without a load; it now names the load at which it was tested. The figures were not measured again.
- **Test.** `test_fault_near_peak_throughput_delays_no_block_beyond_its_slot`, expected to fail.
