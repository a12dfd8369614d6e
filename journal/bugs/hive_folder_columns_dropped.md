# `get --table` dropped the columns in Hive's folder names

**Found by** a model, as tester of other systems' reported bugs.

**How it showed.** Rows of `year=2025` and `year=2026` came out alike.

**Cause.** Only files were read.

**Fix.** `get --table` refuses files that differ in such a folder, unless they have that column themselves.

**Test.** `AwkwardFilesIT.aColumnInTheFoldersNamesIsInTheTable`

**Cost.** Such a table is fetched a folder at a time.

**On the way.** Jobs are not refused: a script or a Java job has its file's path, and one that asks for the column by name already was.
