# The Rust client closed its own connections on a slow link (partly fixed)

- **Found by** a model-run test of the clients.
- **Symptom.** At 7 Mbit/s, `kiroa submit` sent its blocks repeatedly and timed out.
- **Cause.** HTTP/2 pings queued behind the blocks and exceeded their 5 s timeout. Runs that were relayed through the coordinator had left the 8 MiB window. The coordinator requested each late run again, for several shards, and every copy was relayed, even after the commit.
- **Fix.** Connections for blocks end when TCP gets no acknowledgement for 5 s; a ping closes them only after a quarter of the timeout of an operation. Relayed runs stay in the window until their call ends, their block commits or the leader changes, and only one copy of a run is relayed at a time.
- **Tests.** `late_ping_response_does_not_close_the_connection_of_a_block`, `relayed_runs_stay_in_the_window`.
- **Cost.** If a proxy acknowledges the bytes of one such connection but stops forwarding them, the client replaces it after its timeout (60 s), not after 5 s. Failover depends on status polls and is unchanged.

## Copies of uploads that were advancing

- **Symptom.** The client still sent a block up to 3.3 times, and could commit nothing for 60 s.
- **Cause.** Its only evidence of progress was a complete run. After 1 s without one it relayed every run, and after 4 s it replaced a probe, while the cancelled bytes still used the link. It served each request for a backup at once, and answered `run_unavailable` with the whole block.
- **Fix.** It reads TCP's acknowledged bytes every 200 ms. An upload whose shard gets an eighth of its share of the link is not late, and a probe lasts while bytes arrive. A requested run waits for the timely uploads up to its height. `run_unavailable` for a run in transit repeats only the manifest.
- **Tests.** `upload_that_gets_its_share_of_a_slow_link_is_neither_repeated_nor_relayed`, `requested_run_waits_only_for_timely_uploads_that_its_block_needs`. At 7 Mbit/s, three runs committed 67 MiB of blocks in 93 to 102 s and sent 77 to 84 MiB; `--through-coordinator` took 82 s and 68 MiB.
- **Cost.** If a shard fails during an upload that has advanced for over 200 ms, the client waits for that upload's age, and at least 1 s.
- **Remains.** The first slow blocks are partly sent twice, 1.4 times the bytes over 10 blocks. The coordinator requests those runs for other shards; by reading, it suspects the shard whose run arrives last, and a retry moves that shard's runs. The blame also handles a shard that the sender cannot reach, so an attempt kept it, and only left a manifest's runs on a shard that was suspected for nothing but a missing run. On a busy host, two runs then sent 47 and 53 MiB of 33, against 44 before, with as many requested runs, so it was undone. The client's progress would have to reach the coordinator; that was not tried.

With [few blocks sent ahead](n-backlog-on-slow-zone-links.md), two runs of 20 blocks on a busy host sent 1.11 and 1.36 times their bytes.

## One slow shard was taken for a slow client

- **Found by** a model-run test of the previous fix.
- **Symptom.** With one of four shards at 1 Mbit/s, a block of one run that was uploaded ahead took 11 to 13 s.
- **Cause.** The capacity of the client's link was the sum over all shards, so a sole upload always had its share.
- **Fix.** An upload counts as advancing only in comparison with another: bytes to another shard, or the rate of an
  acknowledged upload that started no earlier. Three runs then added at most 0.2 s; at 7 Mbit/s the factor stayed 1.4.
- **Test.** `upload_to_a_slow_shard_is_late_unless_other_shards_are_as_slow`.
- **Cost.** On a slow client link, a sole upload is copied until two shards receive bytes.

## A paused shard looked as if it advanced

- **Found by** the same test.
- **Symptom.** On a client link of 100 Mbit/s, a shard that was paused during an upload delayed its block by 1.5 to 3.5 s.
- **Cause.** Its kernel acknowledged the run's bytes, which excluded a copy for at least 1 s.
- **Fix.** Delivered bytes count only until an upload that started no earlier is acknowledged within 1 s. This also
  replaces the comparison with that upload's rate.
- **Test.** `delivered_bytes_delay_no_copy_once_another_upload_has_ended_in_time`.
- **Cost.** The wait for a failed shard, at least 1 s, remains on links that need over 1 s for a block anyway.

## Shards on one slow path excused each other

- **Found by** a model-run test of those two fixes.
- **Symptom.** With two shards behind one path of 1 Mbit/s, a block took 4 to 16 s, against about 1 s at `d1c0908`.
- **Cause.** Uploads alone cannot tell that path from the client's own link.
- **Fix.** While an upload is excused by its share, the client sends 128 KiB to the coordinator. If those arrive at over twice
  the rate of all shards together, no open upload is excused. No block of 105 trials then took over 3 s, with the 1 s interval.
- **Test.** `equally_slow_uploads_are_late_if_the_coordinator_is_faster`.
- **Cost.** One such probe every 0.25 to 4 s while uploads last over 200 ms. At 7 Mbit/s, 20 blocks of 67 MiB took 81 to 83 MiB.
