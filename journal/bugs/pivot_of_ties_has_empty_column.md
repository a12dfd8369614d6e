# A PIVOT of a top N had an empty column

**Found by** a model, as fixer.

**How it showed.** By reading: a value that only the first run of the source met still got its column.

**Cause.** The second run was checked for values that were not listed, but not for listed ones that it lacked.

**Fix.** If the source has a clause or a call that may break ties, it is stored once and its values are counted. Too few fail the query, with the three cures.

**Test.** `QueryPlannerTest.aPivotOfTiesFailsOnAValueThatItDoesNotMeetAgain`.

**Cost.** Such a source takes more stages. With ties the query fails in some runs and not in others.

**What failed, or was passed over.** Counting for every source would store a whole table for an ordinary triangle.
