# An UPDATE misread a number that was joined to END

**Found by** a model, as a tester.

**How it showed.** `SET band = CASE ... ELSE 0END, paid = 0` stored "(0, false)" in `band`, and left `paid` alone. So did `m. end`.

**Cause.** `0END` was taken for one word, so the `CASE` never closed. The rest of the list became its value, which brackets made a row.

**Fix.** A number ends where DuckDB ends it, and any word after a dot or `AS` is a name. A value with a bare comma is refused, in case of another such slip.

**Test.** `ChangedTablesIT.aClauseEndsWhereDuckDbEndsIt`.

**Cost.** None.
