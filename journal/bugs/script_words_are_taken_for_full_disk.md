# A script's own bug was reported as a full disk

**Found by** a model, as tester of the day's fixes. A mapper failed on a log line that said "No space left on device",
and quoted it. The PCs were blamed.

**Cause.** [An earlier fix](full_disk_is_blamed_on_the_job.md) went by those words alone.

**Fix.** The disk of the task's folder must also have less than 1 GB free, or refuse a write of 1 MiB.

**Test.** `WorkersTest.aScriptThatOnlyQuotesTheWordsForAFullDiskIsBlamedItself`, which failed on the old code. The test
that wrote to `/dev/full` had no full disk, and `FullDiskTest` replaces it.

**Cost.** The job is blamed if its script fills some other disk, or frees more than 1 GB as it fails. On a disk with
less than 1 GB free, quoted words are still believed.
