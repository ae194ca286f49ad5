# A crash while installing a snapshot lost the log epoch

**Found by** a reading of the replica's code, and confirmed by fault injection on the in-memory disk.

**How it showed.** A voter that crashed while it installed a peer's snapshot restarted with log epoch 0. It then counted as an incomplete copy, which `kiroa recover` does not trust.

**Cause.** The replacement became the state with its manifest, and a later append restored the log epoch.

**Fix.** That manifest holds the log epoch, so one atomic write commits both.

**Test.** `log_epoch_survives_a_power_loss_at_every_operation_of_an_installation`.

**Cost.** None. The manifest already had the field.
