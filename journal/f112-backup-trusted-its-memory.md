# A backup reported objects that were gone

- **Found by** model-run tests of the libraries and the public interfaces. After an unmount, the backup created its directory again, and reported an age of 0.2 s while nothing restored.
- **Cause.** It listed the location once, at its start.
- **Fix.** Each write first verifies the lock, which is in the location, so it notices a location that was moved, unmounted or emptied. The writer lists
  again between log objects, after an error, and after each check of a base. If the listing differs, it continues from it as a new process would. The height metric follows the listing.
- **Rejected.** Checking only the latest index misses a hole in the log. Listing before every `head` takes 120 requests for a week's log, so listing gets 2% of the time instead.
- **Tests.** `backup_writes_nothing_while_its_directory_is_gone`, `running_backup_reports_and_replaces_lost_or_damaged_objects`.
- **Cost.** One more read for each write to a bucket. The log waits during a listing, and a loss shows up to 50 listing times late. Neither was measured on a remote server.
