# `sync` missed a hole in a small gzip, and in a table of any other name

**Found by** a model, as tester of the clients.

**How it showed.** A query of `part-00000` counted 139,474 of 150,000 rows.

**Cause.** [The first fix](sync_stores_text_with_hole.md) searched a small file's packed bytes, and only files that were named as rows.

**Fix.** The unpacked text is searched as it is judged, and zeros count in whatever was judged to be a table.

**Test.** `WholeDaysIT.aHoleIsFoundInAnyTable`, which failed before.

**Cost.** One more pass over the text that a sync judges. Text that is no table, and has another name, is not searched.
