# A device error at the opening of a file stopped a replica at every start

**Found by.** A model-run test of the operator's procedures, as a lead; it was not shown on a device.

**Symptom.** With an unreadable inode, a replica would exit at every start instead of copying a peer's state.

**Cause.** Only a failed `read` counted as unreadable.

**Fix.** `EIO`, `EUCLEAN` and `EBADMSG` from `open` or `stat` count too, so the rules for
[read errors](n-transient-read-error-at-start.md) apply. A lack of descriptors or permissions still does not.

**Test.** `device_error_at_the_opening_of_a_file_makes_it_unreadable`, which covers only the classification.

**Cost.** None.
