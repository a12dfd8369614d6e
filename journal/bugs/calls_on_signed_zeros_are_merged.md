# Calls on 1 month and 30 days, or on 0.0 and -0.0, were taken for one

**Found by** a model, as fixer, by running DuckDB's own test queries, and then by reading its later fixes.

**How it showed.** `atan2(-0.0::DOUBLE, k)` and `atan2(0.0::DOUBLE, k)` gave one value. Its twin takes only plain use: so did `d + INTERVAL 1 MONTH` and `d + INTERVAL 30 DAY`, or a year and 360 days, in columns, conditions and windows' frames. Plain DuckDB 2.0.0 does the same.

**Cause.** DuckDB takes two expressions for the same if their constants are equal.

**Fix.** `MistakenConstants` has DuckDB evaluate the statement's constant expressions. Of those with one type and hash but different texts, all spellings but one go into subqueries, which DuckDB takes for columns, in tasks too. If neither can, as in two lambdas, the statement is refused with a cure. Any other statement keeps its text.

**Rejected.** Turning off `common_subexpressions` and `common_aggregate`: the binder merges totals before any optimiser runs, and conditions are merged elsewhere. For the same reason the unoptimised plan can't show the pair.

**Test.** `MistakenConstantsTest`, and `QueryPlannerTest.theSignOfAZeroTellsTwoCallsApart`.

**Cost.** Each statement is parsed and bound once more, and its constants are evaluated. On four busy cores that added 2 s to the 6 s of a list of 38,000 dates, and 5.5 s to the 3 s of a `CASE` of 5,000. A hidden constant is joined to the rows, and skips no chunks.

**What is left.** A constant that only the optimiser puts together isn't seen, as when a subquery's column `30` is put into `INTERVAL (n) DAY`.
