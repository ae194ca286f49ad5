# A repeated restore from a running backup started again

- **Found by** a model-run test of the operator's tools, on the release program of `71430b70`.
- **Symptom.** Without `--height`, the repetition selected the new latest height and deleted all 129 fetched ranges, although the first run's error says that it "keeps what has arrived".
- **Cause.** The staged files and the copy of the log belonged to one header, and those of any other were removed.
- **Fix.** A file of another header stays as an outdated file. If the backup has that header, the file supplies the segments of its range, and the log brings them to the new height. The result needs the piece's root like any other,
  and after a failure the range comes from a base. The copy of the log is kept too.
- **Rejected.** Resuming at the stored height silently omits the later blocks. Always reusing the files could fetch a week of log for a restore of another height, so two bases between the heights end the reuse.
- **Test.** `repeated_restore_brings_the_fetched_ranges_to_the_new_latest_height`.
- **Cost.** The kept ranges are hashed and written once more.
