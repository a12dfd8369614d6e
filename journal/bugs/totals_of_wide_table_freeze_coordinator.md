# The totals of a wide table froze the coordinator

**Found by** a model, as tester of SQL.

**How it showed.** `sum(COLUMNS(*))` over 7,000 columns held each leader's thread until it was deposed.

**Cause.** `NeededColumns.by` walked all the calls for each column. The cutter also searched lists of columns in a dozen places.

**Fix.** Those are sets and maps now, and the cut has a budget of steps. On real peers the leader's thread computed for 1 s, and the query succeeded.

**Test.** `GuardedStepsTest.theTotalsOfAWideTableAreCutAtOnce`.

**Cost.** None known.
