# A PIVOT's columns showed a private table

**Found by** a model, as tester of rights, quotas, purges and confinement.

**How it showed.** A colleague read a private table's values as the names of a stored answer's columns.

**Cause.** Once the values were written into the statement, it no longer named their table, so the output took no readers from it.

**Fix.** `QueryDrafter` puts every table that it has described in the submit's `read`. A change to such a table before the submit is now noticed too.

**Test.** `RewrittenStatementsIT.aPivotsAnswerIsAsPrivateAsTheTableOfItsValues`.

**Cost.** None. Answers that are stored already keep their readers.
