# The commit of a million kept files deposed every leader

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** 1,000 tasks kept 999 files each. With long names, over 13 leaders fell in turn.

**Cause.** One turn of the leader built and checked every name twice, and one turn of every seat did so again.

**Fix.** The output is [built once, in steps](../large-outputs.md) of 5,000 files.

**Test.** `LargeOutputTest.noRecordIsMuchOfTheWorkAndASeatThatHasJustStartedPublishesTheSame`.

**Cost.** A round of the log for each step. With names of 200 characters that job weighs more than a heap of 2 GB has free, and fails with that reason.
