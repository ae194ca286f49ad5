# F67: a block with a very large output

**Found by** a model-run test of the libraries.

**How it showed.** A custom runtime's block that changes 291 MB of one partition is neither committed nor refused, or never reaches a lagging replica. One of 146 MB stops the feed.

**Cause.** The link drops a message above 256 MiB, and neither outputs, log records nor answers of the feed are divided.

**Fix.** Open; none was tried yet.

**Test.** Three scripts in `tests/known_issues/scripts/libraries`, expected to fail.
