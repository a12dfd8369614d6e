# Three small statements failed a running download

**Found by** a model, as a tester.

**How it showed.** `get --table` ended with "too many PCs are away", though none was.

**Cause.** The trash keeps what a table's last two statements replaced, and the download fetched its vectors last. Two `INSERT`s also pushed out the parts that a compaction had retired.

**Fix.** Vectors are fetched first, and retired parts count apart in the trash.

**Test.** `TableUpkeepIT.aDownloadOutlastsACompactionAndManyCorrections`.

**Cost.** The parts of two compactions stay in the trash for up to three days, and count against the quota. A download that outlasts three of those still fails, as one of an output that is replaced three times does.
