# Scripts as expected failures

**Problem.** About 50 open bugs had only a standalone script outside the project, and the five expected failures of `test_load.py` accepted any measurement.

**Choice.** `tests/known_issues/test_scripts.py` runs copies of the scripts. Porting each to the project's fixtures would have risked losing its trigger, and a fix replaces it anyway.

- Python exits with 1 after an import error too, so the known issue also needs a line that starts with `BUG: `. Any other end is a skip, which can hide a broken script: read the skips that CI prints.
- Seven scripts are strict. Each showed its bug in 12 of 12 runs at a load average above 100 on 32 cores. Four more showed it as often, but have a sleep or a possible race.
- Scripts start nodes in other process groups, so the worker becomes a subreaper and kills what remains.

**Changes to the copies.** They were formatted, and lost their bug and promise ids; the recorder keeps promise ids as the labels of its checks. The fixture of `commands/` prints `BUG: `. The script of the byte order mark uses the fixture of `gateway/`, and that of a large block lost its other scenario, which is fixed. The recorder no longer excuses two fixed bugs.

**Bounds of `test_load.py`.** None was seen to fail.

| test | bound | known size |
|---|---|---|
| overload | 3 elections | 1, in 2 of 37 runs |
| fault near peak | 3 s | 808 ms |
| 2 billion keys | 10 late blocks, 12 elections | 1 and 4 |
| queries | some are refused as busy, and the blocks' p50 is at most 1.5 s | 269 to 307 ms on four shared cores |
| common prefix | 8 times the root's processor time | 1.4 times, in a debug build |
