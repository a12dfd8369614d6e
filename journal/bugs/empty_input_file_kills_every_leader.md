# A job with an empty input file halted every leader

**Found by** a model, as tester of the fixes to the readers. No release had it.

**How it showed.** A folder with one empty file was the input of `stream --mapper cat`. Each leader halted as it began the job, until there was no majority.

**Cause.** The fix of [pandas's margin](pandas_margins_double_the_sum.md) has each split say whether it ends its file, and asked for the split's last chunk. An empty file has none.
None of the tests that ran before it landed met one.

**Fix.** `Splits.of` allows for no chunks.

**Tests.** `SplitsTest`, and `JobsIT.filesWithNoRecordsChangeNoAnswer`.

**Cost.** None.

**What it says.** An exception in the planner still halts the leader, by design, since its memory can't be trusted afterwards. So a slip there that depends only on the job reaches every leader.
