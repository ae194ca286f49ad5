# Wide preloaded proposals exceeded the limit of 512 MiB

- **Found by** a model-run test of the core.
- **Symptom.** The eleventh of a chain of 63 MiB proposals was retried without end, because replicas stage at most 1 GiB.
- **Cause.** A preloaded block is admitted by an estimate of 177 bytes a transaction, and its real size refused nothing.
- **Fix.** If a proposal's confirmed size takes the confirmed proposals above the limit, it and its descendants get
  `busy` and are dropped.
- **Test.** `proposal_whose_confirmed_size_exceeds_the_byte_limit_gets_busy_with_its_descendants`.
- **Cost.** None. Final preloaded blocks still count by the estimate until they are confirmed; commits free their room.
