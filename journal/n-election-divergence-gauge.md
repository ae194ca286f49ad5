# The gauge missed a divergence that an election found

**Found by** a model-run test of monitoring.

**How it showed.** `kiroa status` reported `divergence` while `kiroa_divergence` was 0, so its alert did not fire.

**Cause.** The gauge read only the divergence of commits, not the refusal of an election.

**Fix.** It follows the status.

**Test.** `divergence_that_an_election_finds_sets_the_gauge`.

**Cost.** None.
