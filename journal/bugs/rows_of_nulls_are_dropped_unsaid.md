# Rows of empty fields were left out in silence

**Found by** a model, as reviewer.

**How it showed.** A file with 137 rows of `,` counted 2 rows, and nothing said why.

**Cause.** Such rows are taken for a sheet's padding, and nobody counted them.

**Fix.** `RowFilter` counts the rows that `--allow blanks` would keep, and `put` and `sync` give the count, a file and that option.

**Test.** `TableEdgesIT.rowsOfNullsAreKeptOrCounted` and `syncCountsThemToo`.

**Cost.** One more line after such a put. The rows are still left out by default.

**What failed, or was passed over.** Refusing them would refuse every sheet that a spreadsheet has padded, which has the same bytes.
