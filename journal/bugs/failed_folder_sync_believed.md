# A seat believed the sync that followed a failed one

**Found by** a model, reading the code, and shown by another, as fixer, with a folder whose sync fails. No real file system was made to lose the name.

**Cause.** A seat writes a new log under a temporary name, renames it, and syncs the folder. After a failure it only synced again, as did its next start.
A file system that tells of a failure once, and then drops the write, would show the old log after a power cut, without the records that the seat had promised since.

**Fix.** After a failure the log is written to another file and renamed again. `seat/installing` exists until a rename has been synced, and a start that finds it does the same.

**Test.** `SeatFilesTest.aNameWhoseSyncFailedIsMadeAgain`. Both cases fail without the fix.

**Cost.** An empty file is made and deleted with each new log. A process that is killed in between writes its log anew as it starts.

**Rejected.** Renaming the log away and back leaves a moment with no log, which passes for an empty disk.
