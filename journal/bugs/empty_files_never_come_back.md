# Empty puts and outputs didn't come back from tags

**Found by** a model, as tester of running an office.

**How it showed.** Every copy of the catalogue was lost. `admin recover` brought back neither a put of only empty files nor an output with no records, and didn't mention them. An output that was empty looked like one that was never made.

**Cause.** A [tag](../tags.md) was kept beside an object, and an empty file has none. It came back only with other bytes of its commit, or of a file in the same folder.

**Fix.** Empty files for which their commit's objects have no room get a tag with no object, in the same ring. Five PCs keep it, chosen by consistent hashing (`TagHolders`), so the catalogue lists nothing and the sweep repairs and purges it as any other.
Files that are already stored get theirs from the first sweep. A recovery knows such a tag for a lost one by its era.
A real object of no bytes was rejected: every reader would meet a chunk of length 0, nobody would write one for a job with no task, and stored files would get none.

**Test.** `SalvageTest.anEmptyPutAndAnOutputWithNoRecordsOutliveTheCatalogue` and the two after it, and `TagsTest.aRingGainsATagIfItsOthersCannotHoldAllItsEmptyFiles`.

**What remains.** Empty folders still don't come back.
