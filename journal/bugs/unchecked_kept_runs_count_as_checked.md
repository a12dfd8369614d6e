# A check that compared nothing counted as passed

**Found by** a model, reading the code.

**How it showed.** In the simulator, an incremental job whose map had changed committed its kept runs when every check failed for want of an interpreter. It did the same when none of the old input was in reach.

**Cause.** `PurityCheck` dropped a split that no PC could map or read, and after three empty draws logged the verdict of a check that had passed.

**Fix.** There is no verdict until a split has been compared. A check that fails for the host's reasons is a failed attempt like any other, so it is retried and can end the job, which can then be retried. With no old input in reach the job draws again each second, and its stall names the files. Once every PC has failed a check, one that blames the map makes the run a full one.

**Test.** `IncrementalTest.aCheckThatNoPcCanHostIsNoPass` and `aCheckWaitsWhileNoneOfTheOldInputCanBeRead`. All seeds fail without the fix.

**Cost.** An incremental job now needs at least one old split in reach.

**On the way.** Making the run a full one was the other choice. That would trade hours of mapping for a disk that was full for a minute, and with the input out of reach it would stall all the same.
