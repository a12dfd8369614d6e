# Finished files named 0.part were left out

**Found by** a model, as tester of the fixes to Parquet and other files.

**How it showed.** A folder with `0.part` and `1.part` committed 1 of 3 rows, with only a notice.

**Cause.** [The fix for unfinished downloads](unfinished_downloads_are_read.md) hid every name that ends in `.part`.

**Fix.** Those endings hide a name only when they follow another ending that isn't a bare number, as a browser's do.

**Test.** `InputNamesTest.numberedPartsAreDataAndHalfADownloadIsNot`

**Cost.** Half a download of a file with no ending is read.
