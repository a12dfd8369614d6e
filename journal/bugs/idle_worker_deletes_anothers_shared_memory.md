# An idle worker deleted another task's files in /dev/shm

**Found by** a model, as fixer, from a tester's lead about two jobs on one unconfined PC.

**How it showed.** In a test, one task made a folder in `/dev/shm` and wrote a file there, and somebody else added another. When the task ended, both went.
Scripts that run `mkdir -p /dev/shm/work`, and keep a file each in it, would so lose theirs in mid-task. One that reads its files by a pattern could commit short output; that was not shown.

**Cause.** Where workers share the PC's `/dev/shm`, a worker claimed the whole top entry above any file that it saw its task write, if that entry was new.

**Fix.** It claims only the file, and removes the new folders above it if they are empty. Confined workers have their own `/dev/shm`, and still empty it.

**Test.** `TaskMemoryTest.norIsAnothersFileInAFolderThatTheTaskMade` failed without the fix.

**Cost.** On an unconfined PC, a file in such a folder stays if it was never seen open, or was renamed. That was already so for files at the top.
The whole folder still counts against its maker's cap, so a neighbour's large file can fail that attempt, with an error.

**Rejected.** A lock on the folder: a task that finds the folder there never claims it, so it would take none.
