# The date of an infinite time is not found

**Found by** a model, as fixer, by running DuckDB's own test queries.

**How it showed.** `t::DATE = DATE 'infinity' OR ...` missed the row whose time is infinite. Plain DuckDB found it.

**Cause.** DuckDB 2.0.0 rewrites that test as an AND of one part. If every side of an OR has that part, it takes it out, and drops the side that is left empty. Its later commit a7ceaafa says so. Plain DuckDB was right only by chance: the same statement gave both answers.

**Fix.** `MistakenConstants` [hides](calls_on_signed_zeros_are_merged.md) an infinite date in a subquery, if the statement also has an OR and casts a time to a date. The rule can be turned off only with the whole of `expression_rewriter`, which the planner needs.

**Test.** `QueryPlannerTest.anInfiniteTimeHasAnInfiniteDate` and `MistakenConstantsTest.noConditionIsDropped`.

**Cost.** In such a statement, that date skips no chunks.
