# The alias of a month or of 30 days couldn't be used again

**Found by** a model, as tester of [the fix that caused it](calls_on_signed_zeros_are_merged.md). 0.4.0 answered.

**How it showed.** `billed + INTERVAL 30 DAY AS due, began + INTERVAL 1 MONTH AS renewal, renewal > due` was refused. So was an infinite date, with a message about 30 days.

**Cause.** The constant is hidden in a subquery, and DuckDB allows none in an item whose alias is used again.

**Fix.** `ReusedAliases` first writes the expression in place of each such use. A column goes before an alias of its name, so only those are spelt out that leave the plan the same. An infinite date has its own message.

**Rejected.** Hiding nothing where the calls have different columns: two names may be one column once a task's SQL is optimised.

**Test.** `MistakenConstantsTest.theAliasOfAHiddenConstantMayBeUsedAgain`.

**Cost.** One more plan of such a statement, or one for each alias if a column shares a name with one. Both constants in lambdas are still refused, with a cure.
