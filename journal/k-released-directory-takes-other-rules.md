# K13: a directory of an earlier release took any rules

**Found by** the author of [stored rules](stored-rules.md), and shown by a model-run test of operations.

**How it showed.** `3e42cad` committed 20 blocks. The first start of `71430b70` had `1,2@10` and stored it, and the cluster then acknowledged header hashes that neither schedule gives.

**Cause.** A directory or base snapshot without stored rules was compared with the program's own rules.

**Fix.** Every release that stored no rules had only rules 1 of the ledger. The ledger says so with `Runtime::get_unrecorded_rules_version`, and storage compares such data with that version.

Assuming rules 1 for every runtime was rejected. Another runtime could already schedule versions then, and its directories would no longer open. Nothing in them shows their rules, so
their first start is still trusted, unless the runtime implements the method.

**No complete fix exists.** Such a directory has states and write sets, but no transactions, so no block can be executed again under the program's rules. One that the program's own schedule wrote must open,
and another schedule can have written the same bytes, for example if the blocks after the change were empty. Refusing every schedule with a change below the stored height would lock out the first kind, and still accept
a program that has dropped its change. Only the runtime's author knows, and the method is how they say it.

**Tests.** `released_directory_has_the_only_version_that_its_runtime_had`, and `released_directory_takes_the_rules_of_its_first_start` for what remains.
