# Counting all of a task's memory

The cap counted anonymous pages alone, so [shared memory escaped it](bugs/script_shared_memory_escapes_cap.md).

| Way | Verdict |
|---|---|
| A control group for each task | Exact, but it takes delegation from systemd, which a peer that is started by hand lacks. It frees nothing either |
| Add `Pss_Shmem` | Misses whatever is not mapped: a memfd or a file that was only written, a detached segment |
| `size=` on a job's `/dev/shm` | A script may pass over the failed write, and commit less |
| **Look at what the processes hold** | Chosen |

Only the last was built. `LinuxMemoryMeter` adds up the processes' pages, and the real size of each file in memory and each segment that they made.
A mapped file is in both figures, so its pages are taken off again, by device and inode. That dear step runs only when the cheap sum is over the cap.

Two levels are needed, since a job's tasks share a worker and its `/dev/shm`, and nothing says whose a closed file or a daemon is.
Each script has a meter for what is surely its own. `OutsideHeap` holds the whole worker to the sum of its tasks' caps. If that fails, the worker ends,
and its tasks run again one to a worker, as after any death. There the blame is plain.

Memory is freed when the worker has no task, and not as each script ends: a neighbour may be reading the file, and `awk` takes a missing file for an empty one.

On a PC's common `/dev/shm`, only a file that was born during the task, and that the task was seen to have open for writing, is removed, with [its new folders if they are then empty](bugs/idle_worker_deletes_anothers_shared_memory.md).
[The manual](../docs/workers.md#limits) lists what this misses.
