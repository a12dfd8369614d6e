# A PIVOT of a top N lost rows

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** The cells of a `PIVOT` of the 1,000 largest claims counted fewer than 1,000.

**Cause.** The values come from one run of the source and the rows from another. With ties the runs differ, and a row whose value was not listed fell in no column.

**Fix.** `OpenPivot.listing` puts a check over the source, which fails the query at a value that is not listed, and names three cures.

**Test.** `QueryPlannerTest.aPivotFailsOnAValueThatWasNotFound`, `RewrittenStatementsIT.aPivotHasAColumnForEveryRowOfItsSource`, and a line in traps.sql that the check meets no row that the source leaves out.

**Cost.** Such a query fails in some runs and not in others.

**What failed, or was passed over.** A check in the `ON` expression would be copied into each column's filter, so the plan would grow with the square of the values. Refusing every source with a `LIMIT` would refuse those with no ties. Running the source once is the whole cure, but needs an intermediate that two queries share.
