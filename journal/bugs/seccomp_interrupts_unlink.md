# A signal failed a script's `unlink`

**Found by** a model, as tester of [the fix for `multiprocessing`](multiprocessing_fails_without_namespaces.md), which caused it.

**How it showed.** On a confined PC with no namespaces, a mapper with a timer and many temporary files failed with `InterruptedError`. It used no shared memory.

**Cause.** Every job's unlinks waited for the worker's thread, and a caught signal fails a call that is waiting. We had known that, and wrongly thought it rare.

**Fix.** A worker at first watches only opens, which interpreters repeat. At one in `/dev/shm` it ends with a status of its own, and the peer runs that job's tasks again in workers that divert.
Waiting for the task to fail would have been simpler, but a pipeline can hide the failure and commit less.

**Test.** `DivertedSharedMemoryTest.aScriptThatWantsNoneIsNeverInterruptedInAnUnlink` and `aScriptThatWouldPassOverARefusalNeverSeesOne`.

**Cost.** A job that wants shared memory starts a second worker on each such PC, and loses what its first tasks had done.

**Still open** for such a job, if it catches signals without `SA_RESTART`. The script sees the error, so it fails loudly unless it ignores errors. `norIsOneThatWantsSome` is expected to fail. The ways out were judged on paper:

| Way | Why not |
|---|---|
| Divert only unlinks in `/dev/shm` | The kernel's filter can't read a path |
| Have the kernel hold signals back | It does so only once the call has been received, which is in use |
| Divert no unlinks | `sem_unlink` then fails, and with it every lock of `multiprocessing` |
| Leave `/dev/shm` open | Jobs would reach each other's memory, and the owner's |
