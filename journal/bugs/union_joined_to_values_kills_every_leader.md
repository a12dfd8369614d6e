# A union that was joined to a long list killed every leader

**Found by** a model, as tester of SQL.

**How it showed.** A SELECT of 270 kB, with 365 branches and 20,000 values, filled one leader's heap after another's.

**Cause.** Each branch gets its own copy of the list's text, and each node above copies it again. Only the plan was weighed. The query was in the log, so every leader cut it.

**Fix.** `SelectText` charges text before it makes it, and a stage may have 12 MB of SQL. The query fails with the reason and a cure. See [the guard and the budget](../guarded-steps.md).

**Test.** `GuardedStepsTest.aListThatEveryBranchWouldCopyEndsItsQuery`.

**Cost.** That query is refused. The same rows as one folder are answered.

**What failed, or was passed over.** Storing the list as a stage of its own would answer it, but changes how plans are cut.
