# One branch's renamed column became NULL

**Found by** a model, as a tester.

**How it showed.** Its amounts were missing from every sum, since another file of the day had the column.

**Cause.** A day's headers were pooled.

**Fix.** `OddHeaders` judges each file, by the earlier ones of its series and by those that it is much like. See [loading tables](../loading-tables.md).

**Test.** `DeclaredColumnsIT.soIsOneFileOfADay`.

**Cost.** A new second table that shares most columns with the first, and has an undeclared one in place of a declared one, is refused. Declare that one too.
