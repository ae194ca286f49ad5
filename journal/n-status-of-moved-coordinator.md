# `kiroa status` and `kiroa backup` never learned of a moved coordinator

- **Found by** a model-run test of the operator's tools, with a bundle from before the move.
- **Cause.** Only the search for a leader asked other nodes for their coordinators, and these commands call `get_status`.
- **Fix.** They and `kiroa top` call `discover_status`, which asks every node once if no listed coordinator is active.
- **Rejected.** In `get_status` itself, a silent node would add a second to each poll of a recovery.
- **Test.** `status_and_backup_learn_of_a_moved_coordinator`.
- **Cost.** Up to a second while no coordinator is active.
