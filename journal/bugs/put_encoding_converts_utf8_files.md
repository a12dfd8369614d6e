# `put --encoding` had UTF-8 files converted

**Found by** a model, as a tester who followed up hunches.

**How it showed.** A folder put as windows-1252 gave both `Müller` and `MÃ¼ller`.

**Cause.** An encoding given to a put was never checked.

**Fix.** Readers check it as they do a job's, which also covers compressed files and those stored earlier. `--allow utf8` lifts the check.

**Test.** `TablesIT.aUtf8FileIsNotConvertedWithItsNeighbours`, and `SameRowsTest.theOptionThatARefusalNamesSettlesIt`.

**Cost.** A pass over converted text, up to its first byte that isn't UTF-8.

**On the way.** The check is still made for each split, unless the file's first rows settle it. So a split whose only accents are already garbled is refused, where the whole file would pass.
