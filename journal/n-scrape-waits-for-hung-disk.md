# A metrics scrape waited for a hung disk

**Found by.** A model-run review; it was not shown on a hung file system.

**Symptom.** Each scrape listed the data directory and called `statvfs` on a thread of the API, so a hung volume would
block that thread, with the metrics and the calls that diagnose the fault.

**Fix.** At most one separate thread makes those calls. A scrape waits 50 ms for the thread that it starts, and otherwise reports
the previous values.

**Test.** `hung_sample_blocks_no_scrape_and_starts_no_second_thread`.

**Cost.** One short thread for each scrape.
