# A shipped table outlived its purge

**Found by** a model, as tester.

**How it showed.** `--files store:` stored a second copy as job code, which was in no listing and stayed for seven days.

**Cause.** Nothing tied the copy to its source. There were four more such copies: in an unfinished put, under a failed job, unpacked in a worker that other jobs kept busy, and in the temporary folder of a command that was interrupted as it waited.

**Fix.** The copy's put names its sources, and is refused if they have changed. Destroying one drops the copy, and [the work of jobs that shipped it](../purging.md). Such a job's workers serve no other job, and the command deletes its copy once it has submitted.

**Test.** `PutTest.codeThatWasCopiedFromAFileGoesWithItEvenIfItIsStillArriving`, `ErasureIT.aPurgedTableLeavesTheFailedJobThatShippedIt`

**Cost.** A job that ships a stored file starts new workers.

**On the way.** Shipping the stored file's own objects would spare the copy, but a folder is shipped as a zip, and a `table:` as new CSV.
