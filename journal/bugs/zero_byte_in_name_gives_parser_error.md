# A zero byte in a column's name gave a parser's error

**Found by** a model, as fixer, with damaged copies of ordinary files. A query, and `get --table` to Parquet, said "unterminated quoted identifier".

**Cause.** That byte ends a statement, and a name can't spell it out as a text can.

**Fix.** `QueryTables` refuses the table, and names the column's place and a cure.

**Test.** `QueryTablesTest.aZeroByteInANameIsRefusedAsSuch`.

**Cost.** None.
