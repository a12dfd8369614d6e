# pv_100 and pv_-100 became one column

**Found by** a model, as a tester from the outside.

**How it showed.** Two files' different columns were joined.

**Cause.** A hyphen counts as layout in a name.

**Fix.** A column whose spellings differ by a minus before a digit can't be used. The names' key is unchanged, since a new one would silently split `q-1` from `q_1`. See [the design](../column-facts.md).

**Test.** `FolderColumnsIT`, `QueryTablesTest`
