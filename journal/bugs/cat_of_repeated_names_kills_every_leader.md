# A folder that was named many times killed every leader

**Found by** a model, as tester of the store.

**How it showed.** `cat` with a folder of 5,000 files named 20,000 times filled the leader's heap, and then the next leader's.

**Cause.** `Reads.open` listed every file of every name before the first page, and only the finished answer was weighed.

**Fix.** A list of files is charged to the request's budget as it grows, and so are the names that patterns try. See [the guard and the budget](../guarded-steps.md).

**Test.** `GuardedStepsTest.aFolderMayBeNamedManyTimesButNotWithoutEnd`, and `RandomRequestsTest` under a heap of 300 MB.

**Cost.** Such a command is refused, with the reason.
