# `kiroa recover` objected to a running peer

**Found by** a model-run test of elections.

**How it showed.** Just after a replica started, the command refused because a peer that answered it was `not known to be stopped`, and advised `--accept-data-loss`.

**Cause.** It read the replica's evidence before that peer had answered the replica's request to erase its token.

**Fix.** Within its startup timeout, the command reads the evidence again while an unverified replica awaits a running peer's answer about a token or a revocation. The objections are unchanged.

**Test.** `evidence_is_collected_again_only_while_an_awaited_peer_runs`.

**Cost.** If two running replicas cannot reach each other, the objection comes 10 s later.
