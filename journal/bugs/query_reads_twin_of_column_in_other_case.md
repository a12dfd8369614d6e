# A query of Dx gave dx

**Found by** a model, as a tester from the outside.

**How it showed.** `max("Dx")` of a life table was the greatest `dx`.

**Cause.** DuckDB ignores case, and binds either name to the first.

**Fix.** A statement that names the first of such twins, and uses it, is refused. `SELECT *` and a list of new names still work. Renaming both was considered, and would have changed what `Dx_1` means in existing queries. See [the design](../column-facts.md).

**Test.** `FolderColumnsIT`, `QueryTablesTest`
