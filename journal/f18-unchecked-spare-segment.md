# F18: damage in a spare log file was never found

**Found by.** A model-run test of storage.

**Symptom.** After the file was reused, a single replica exited with 78 although every frame was intact.

**Cause.** A pass listed only segments from the start of the log, and recovery takes any corrupt sector behind the
last frame for damage.

**Fix.** A pass also reads the spares, and removes a bad one. Damage that arises after the last pass before a stop
is still found only by the start, as in any other file.

**Tests.** `damaged_spare_is_removed_before_it_is_reused`.

**Cost.** A pass takes about 6 s longer for each spare.
