# The repair of `identity` lowered the directory's format

- **Found by** the regression script of [F20](f20-endless-scrub-pass.md), which compares the repaired file with the intact one. No release has the bug.
- **Symptom.** A directory of format 5 had format 4 from the repair until the next start, so `71430b70` would have opened files that it cannot read.
- **Cause.** The file is written in the oldest supported format, and only a start raised it.
- **Fix.** The repair raises it too. A crash between the two writes leaves that to the next start.
- **Wrong guess.** That the busy machine had delayed the scrubber. The log showed a repair within 8 s.
- **Test.** `repair_of_the_identity_keeps_the_format_of_the_directory`.
