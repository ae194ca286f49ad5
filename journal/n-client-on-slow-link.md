# The Rust client closed its own connections on a slow link (partly fixed)

- **Found by** a model-run test of the clients.
- **Symptom.** At 7 Mbit/s, `kiroa submit` sent its blocks repeatedly and timed out.
- **Cause.** HTTP/2 pings queued behind the blocks and exceeded their 5 s timeout. Runs that were relayed through the coordinator had left the 8 MiB window. The coordinator requested each late run again, for several shards, and every copy was relayed, even after the commit.
- **Fix.** Connections for blocks end when TCP gets no acknowledgement for 5 s; a ping closes them only after a quarter of the timeout of an operation. Relayed runs stay in the window until their call ends, their block commits or the leader changes, and only one copy of a run is relayed at a time.
- **Tests.** `late_ping_response_does_not_close_the_connection_of_a_block`, `relayed_runs_stay_in_the_window`.
- **Cost.** If a proxy acknowledges the bytes of one such connection but stops forwarding them, the client replaces it after its timeout (60 s), not after 5 s. Failover depends on status polls and is unchanged.
- **Remains.** Direct uploads, their relays and probes still share a slow link equally, so the client sends 1.7 to 2.7 times the bytes of the blocks (1.3 with `--through-coordinator`), and a commit can take most of the 60 s timeout. At 7 Mbit/s on an overloaded host, five of seven runs passed; one timed out with a stalled log write as its last cause, and one was stopped after 220 s. Relaying the lowest height first was not tried.
