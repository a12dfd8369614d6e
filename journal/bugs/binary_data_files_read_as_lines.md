# Databases and data frames were read as lines

**Found by** a model, as tester of other systems' reported bugs.

**How it showed.** ORC, .rds and SQLite files committed as 15, 4 and 464 lines.

**Cause.** Binary files were told by their share of control bytes, and these start with text and NULs.

**Fix.** They have signatures now, as do DuckDB, Stata, SPSS, Arrow, HDF5, NumPy and pickle files.

**Test.** `DisguisedFilesTest.aDatabaseIsRefused`

**Cost.** None.

**On the way.** Counting NULs would be more general, but logs that a crash has padded, and fixed-width exports, have them too. A binary format without a signature can still pass.
