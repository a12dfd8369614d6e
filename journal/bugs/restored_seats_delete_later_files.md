# Seats that were put back to a backup deleted files that had been committed since

**Found by** the fault simulator, in seeds that a model wrote as a developer.

**How it showed.** In 4 of the first 100 seeds, every PC's seat folder was restored, and a file that had been acknowledged after the backup was gone. It was not run on real processes.

**Cause.** No recovery is needed then, so no lease is marked unknown. The restored log went on to close leases that the lost history had committed under: a running job's, or a number that it gave out again. Their objects passed for garbage.

**Fix.** Garbage that an inventory shows is deleted only once its tags have been read. An object with a tag of [another history](../tags.md#what-the-simulator-found) is logged as doubted, and `admin recover` can bring it back.

**Test.** `LostHistoriesTest.seatsThatAreAllPutBackToABackupDeleteNoLaterFile`, and the seeds from 4,000,000.

**Cost.** A round trip before such garbage goes, and one log record for each leader.
