# Shared memory escaped a task's cap, and outlasted the task

**Found by** a model, as tester of the libraries' assumptions.

**How it showed.** Under `--memory 64MB` one mapper filled a shared map of 600 MB, and another left 400 MB in `/dev/shm`. Both committed.

**Cause.** Only anonymous pages were counted, since "mapped files can be dropped". Nothing cleared up between tasks.

**Fix.** [Every kind is counted and freed](../task-memory.md).

**Test.** `TaskMemoryTest`, of whose 13 cases 12 fail without the fix, and `IsolationTest.aFileInSharedMemoryIsCappedAndFreed`.
