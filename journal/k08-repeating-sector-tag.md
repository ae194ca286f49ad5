# K8: a sector's tag repeats after 1 TiB

**Found by.** A model-run review, by reading.

**Symptom.** In a log that starts near 1 TiB, recovery took the old frames of a reused file for new ones.

**Cause.** The tag has 31 bits of the sector's position, and a file could keep sectors of any earlier use.

**Fix.** A released file is durably cut to its last use, so all its sectors have one known distance from their next
position, and a spare at a multiple of 1 TiB is removed. The format is unchanged.

**Tests.** `sector_that_was_written_one_tag_period_earlier_is_not_recovered`.

**Cost.** That of F77.
