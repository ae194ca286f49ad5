# A second clean stop just after a restart got no token

- **Found by** a model-run test of the core.
- **Symptom.** With one replica down, another got SIGTERM between `loaded state` and `voting again`. After its next start, commits
  waited for an operator.
- **Cause.** A holder confirms a token only to the first process that presents it. That process did not vote yet, so it stopped at
  once without a new token.
- **Fix.** A replica whose stored tokens no holder has denied waits for their confirmation, votes, and takes new ones. Only the
  time of the stop changes, and no rule for tokens.
- **Test.** `repeated_stop_waits_for_the_confirmation_of_its_token`, which fails without the fix.
- **Cost.** Such a stop takes 2 s if a holder is silent.
- **Open.** If the holder gets the token but its answers are lost for those 2 s, the token is gone.
  `repeated_stop_that_gets_no_answer_from_its_holder_needs_no_operator` is expected to fail. The stopping process could store its
  incarnation, so that the next one repeats its request. That was rejected without an implementation: a holder does not report a
  redeemed token in its promises, so a new leader could admit the replica without its erasure, and a copy of the disk could then vote.
