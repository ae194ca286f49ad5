# The checks of a backup exceeded `--max-base-rate`

- **Found by** a model-run test of backups, once, with an excess of a third.
- **Cause.** A check counted the records and changes that it used. It also downloads indexes, empty write sets, and the partial chunk at the end of each range, which it then reads again.
  On a log of small objects, those are nearly all bytes.
- **Fix.** The store counts what each reader receives, and the check waits for that count.
- **Test.** `replay_counts_every_byte_of_the_log_against_the_rate`, which read three times the rate before.
- **Cost.** A check of small objects takes longer, and so does the pause after a replay. The rate is an average: the read-ahead still arrives at the speed of the link.
