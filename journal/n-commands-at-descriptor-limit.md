# Commands kept a low soft limit on descriptors

**Found by.** A model-run test of the operator's procedures, as a lead.

**Symptom.** An export needs a connection to each replica and a file for each partition, which for 256 partitions exceeds the
usual soft limit of 1,024.

**Cause.** Only nodes raised the limit.

**Fix.** Every command raises it to the hard limit.

**Test.** `export_succeeds_with_a_low_soft_limit_on_descriptors`.

**Cost.** None.
