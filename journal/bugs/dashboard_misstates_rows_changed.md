# The dashboard misstated the rows that a statement changed

**Found by** a model, as a tester.

**How it showed.** A DELETE of 2 rows showed another number of records.

**Cause.** The page gave the job's output records.

**Fix.** It gives the changed rows. Also, an unknown job's link shows no other job, a view as an input stands for its tables, and PCs that are present aren't asked for.

**Test.** `DashboardVerdictIT.aStatementShowsTheRowsThatItChangedAndAnUnknownJobShowsNoOther`.

**Cost.** None.
