# A small table of many files could not be queried

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** Even `count(*)` of 21,000 files of one row failed.

**Cause.** The table was small by its bytes and so was a broadcast, but a stage may broadcast only 20,000 chunks.

**Fix.** `QueryDrafter` marks a table as scattered if its files, times the plan's reads, are over 10,000. Such a table is read in shares, like a large one.

**Test.** `QuerySizesIT.aSmallTableMayHaveVeryManyFiles`.

**Cost.** Such a query has more stages.

**What failed, or was passed over.** Counting each file as some bytes would still fail with a large `--memory`, and in a query that reads one table several times.
