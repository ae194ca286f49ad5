# One incomplete listing made a backup delete an intact base

- **Found by** reading the backup's code.
- **Symptom.** If a listing omitted a part of a base whose height another base and the log covered, the writer deleted its index and parts. If it omitted the index, the parts were deleted as abandoned.
- **Cause.** One listing decided that an object was missing.
- **Fix.** `Catalog::load` requests by name each part that an index names, and the index of each base that has parts, if the listing lacks it. Restores use the same catalog. An omitted log object deletes nothing.
- **Test.** `incomplete_listing_deletes_no_object`.
- **Cost.** One more request for each listing while a base is unfinished.
