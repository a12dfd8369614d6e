# A view gave another column's values

**Found by** a model, as a tester.

**How it showed.** A view was `SELECT *` of a table that gained a column in the middle. `paid` then gave the new column's values.

**Cause.** All the names that a view had when it was made were imposed by place.

**Fix.** Only names that its statement listed are imposed. If its query has a star, the planner checks that those places still have their columns. See [the entry on users' text](../users-text.md).

**Test.** `ChangedTablesIT.aViewNeverGivesOneColumnUnderAnothersName`.

**Cost.** 0.6.0 didn't note which names were listed. So some of its views that renamed a star's columns must be made again.
