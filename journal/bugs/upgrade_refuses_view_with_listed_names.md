# An upgrade refused a view that listed its names

**Found by** a model, as a tester of the fixes to views.

**How it showed.** 0.6.0's `CREATE VIEW v (claim, amount) AS SELECT *` was refused, though its table had never changed.

**Cause.** 0.6.0 didn't note which names were listed. So the new check took them all for the query's own, and saw shifted columns.

**Fix.** Such a view passes if it reads only declared tables and views that have had their names since before it was made. Over plain files, or in a query that waits, it is still refused, which is a known bug. See [the entry on users' text](../users-text.md).

**Test.** `ChangedTablesIT.anOldViewKeepsItsListedNamesWhileItsTablesStand`.

**Cost.** For such a view alone, one request for each folder in its tables' paths.
