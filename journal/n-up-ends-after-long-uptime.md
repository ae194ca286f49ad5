# `kiroa up` ended every node for one node's late error

**Found by.** A model-run test of the operator's procedures, as a lead.

**Symptom.** If a node's first exit had status 78 or 75, `up` stopped all nodes of its host, even after hours.

**Cause.** Every first exit counted as a failed start.

**Fix.** Only an exit within 60 s does. A later one is restarted like any other.

**Test.** `first_exit_ends_the_other_nodes_only_during_the_start`.

**Cost.** A load that fails after more than 60 s is repeated, and no longer ends `up`.
