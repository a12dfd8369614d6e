# A signal failed a script's `unlink`

**Found by** a model, as tester of [the fix for `multiprocessing`](multiprocessing_fails_without_namespaces.md), which caused it.

**How it showed.** On a confined PC with no namespaces, a mapper with a timer and many temporary files failed with `InterruptedError`. It used no shared memory.

**Cause.** Every job's unlinks waited for the worker's thread, and a caught signal fails a call that is waiting. We had known that, and wrongly thought it rare.

**Fix.** [A tracer](../diverting-shared-memory.md) takes the place of that thread.

**Test.** `DivertedSharedMemoryTest.aScriptThatWantsNoneIsNeverInterruptedInAnUnlink` and `norIsOneThatWantsSome`.

**What failed.** The first fix watched only opens, until a job asked for shared memory, and then ran it again in a worker that diverted.
That left such jobs exposed, and [failed other jobs' opens](seccomp_interrupts_open.md).
