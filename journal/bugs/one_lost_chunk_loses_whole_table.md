# One lost chunk made a whole table unreadable

**Found by** a model, as tester of the operator's tools.

**How it showed.** After `admin restore --allow-damaged`, a part of 10 rows had no copy. Scans of the other 200,000 waited for ever, every backup failed, and the part could not be removed.

**Cause.** Nothing inside a table could be named, and every statement that retires a part reads it first.

**Fix.** `rm --purge` takes the name of a table's file that is missing, or that no present PC has. The seats give the table a head without it, and say which rows went. The parts of a lost vector become a table of their own. See [the design](../recovering-tables.md).

**Test.** `RecoveredTablesTest.aTableDoesWithoutALostPart`, `aLostVectorBringsNoDeletedRowBackAndLosesNoLiveOne` and `whatIsNamedAsMissingCanBeGivenUpAndNoDeletedRowReturns`.

**Cost.** None.
