# A replica that was moved while it loaded left an outdated inventory

**Found by** a model-run test of the operator's tools.

**Symptom.** The old directory had `released-1` and `inventory`, so the manual said to copy it. The new host refused every copy.

**Cause.** A loading replica writes no inventory, and recovery had not yet removed that of the previous stop.

**Fix.** A departing replica removes an inventory that predates its release. The manual's step for a missing one then applies:
`kiroa cluster release`, which `kiroa up` does by itself. The refusal of an outdated inventory names that command too.
The process cannot complete the inventory, because its recovery may still change the listed files.

**Test.** `departing_replica_that_writes_no_inventory_leaves_no_earlier_one`.

**Cost.** None.
