# A full disk was blamed on the job's code

**Found by** a model, as tester of the design's assumptions. With 400 kB free, a worker couldn't unpack zstd, and the
job failed after five attempts.

**Cause.** Anything thrown inside a task was the program's fault.

**Fix.** A worker loads zstd before the task, and a failure is the PC's. So is any failure whose message or log has the
system's words for a full disk, which covers scripts and other libraries, [if the disk bears them out](script_words_are_taken_for_full_disk.md).

**Test.** `FullDiskTest.aFullDiskIsBlamedOnThePcWhoeverMeetsIt`, whose first form failed on the old code, and
`CrampedPcsIT.aTaskThatHasNoRoomForItsLibrariesIsNotTheJobsFault`.

**Cost.** A job that itself fills every disk fails after 20 tries of a task, not 4.
