# A snapshot transfer waits for a peer whose disk hangs

- **Found by** the simulator, with seed 71040488 at 7f0f78a. It was not shown on real processes.
- **Symptom.** One replica needed a snapshot when the jobs of a second began to hang. The third could serve it, but
  nothing committed for 30 s. Without the simulator's progress limit, the test below resumes after 85 to 90 s. If the
  hung replica is killed, it resumes within 4 s.
- **Cause.** A copy must have every block that any peer retains, so `RetentionPoll` skips a block only after every peer
  has denied it, or one has done so `MAX_REPEATED_ANSWERS` times. The hung peer stays reachable, so each round waits
  for its request timeout, which grows to 8.25 s. Every second round asks for log records, and adds no answer.
- **Attempt.** Clearing the latencies in `Peers` at each denial shortened the stall to about 15 s. It was not kept: it
  also shortens the wait for a peer that is only slow, and the copy would then lack the blocks that only that peer
  retains.
- **Fix.** A replica whose log write has run for a second answers each request with `Delayed` at once, and the idle probe
  makes sure that there is such a write. The receiver then ends the round without a timeout, and still accepts a late
  reply. A peer that is only slow keeps its whole timeout.
- **Wrong guess.** That the replica must vote first and fetch those blocks afterwards. That needs a list of missing
  blocks that no peer may have, and would report them as damage.
- **Second case.** In seed 96017392 at 70b27b13 only the peer's background jobs hung. Its log worked, so it sent no
  `Delayed`, and the stall returned. The report treated one reason for silence; the cause was that the poll was bounded in
  rounds, whose duration the silent peer decides. It now also ends when one peer has repeated its denial over 2.5 s.
  A message that is 2 s late still counts. The cost: a copy lacks the old blocks that only a peer retains which is
  silent for longer. That peer keeps them, and no commit needs them.
- **Tests.** `snapshot_transfer_finishes_while_the_jobs_of_a_peer_hang`,
  `snapshot_transfer_finishes_while_only_the_background_jobs_of_a_peer_hang`.
