# Python had no pools where there are no namespaces

**Found by** a model, on reading its own [fix to `/dev/shm`](confined_jobs_share_shared_memory.md). It worked in 0.2.0.

**How it showed.** On a confined PC whose account may make no user namespaces, `multiprocessing.Pool()` raised `PermissionError`.

**Cause.** The C library keeps semaphores in `/dev/shm`, under a path that no setting changes, and that folder was closed.

**Fix.** It stays closed. The calls that open, link or unlink an entry of `/dev/shm` are [sent to the worker's own folder](../diverting-shared-memory.md).
What does so is confined as the job is, so a fault in it gives the job nothing.

| Other options, on paper | Why not |
|---|---|
| Open `/dev/shm`, but forbid listing it | Two users' jobs that choose one name would share the file |
| Lend it to one job at a time | Others wait, and clearing it would delete the account's other files |
| A preloaded library | A native build for each processor |
| Replace Python's `SemLock` at its start | Only Python, and not under `-I` |

**Test.** `DivertedSharedMemoryTest`, whose first three cases fail without the fix. Namespaces are turned off in the launcher. It has not run
on Ubuntu.

**Cost.** Every link, unlink and open for both reading and writing stops for a moment. Shared memory is backed by the disk. Other files still can't be made in `/dev/shm`.
