# One NA made amounts compare by the alphabet

**Found by** a model, as tester of tables.

**How it showed.** A file with one `NA` joined a folder, and the largest of 900, 12000 and 45 became 900.

**Cause.** Numbers beside words were "mixed text", which queries trusted.

**Fix.** The column is in doubt, and a query that orders it is refused. The refusal names the new `--null`, which every reader of text applies. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`

**Cost and limits.** Such files must be put with `--null`, and are then read row by row, which is slower.
