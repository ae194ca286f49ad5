# A late block stopped the probes that find a slow shard

- **Found by** the simulator (K19).
- **Symptom.** One of two shards had 500 kbit/s and kept its work. Bursts missed 45 ms in 21 of 200 seeds.
- **Cause.** A heartbeat between two rounds asks for no status. A replica echoes it in the status that it sends when a
  block advances, and the coordinator took the heartbeat's age for the replica's latency. So a block of over 24 ms looked
  like a busy host, which stops the routine path probes for 8 s and lengthens every poll.
- **Fix.** Only the first status after a round gives a latency, which counts from that round.
- **Test.** `shard_of_two_with_a_low_rate_delays_no_burst`, with 200 seeds.
- **Cost.** A quiet cluster now sends the routine probes that it was meant to, also with slow blocks.
