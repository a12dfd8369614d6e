# A purge of another file took a query's answer

**Found by** a model, as tester of [the fix that lets a purge take answers](purge_leaves_unread_answer.md), which caused it.

**How it showed.** A query of 4,097 files lost its answer when one more file of their put was purged. A failed job lost its retry in the same way.

**Cause.** Beyond 4,096 files, `FileMarks` remembers only their puts. That was chosen when a false match cost little more than logs.

**Fix.** A job that waits, runs or can be retried is matched by the files that it holds. An answer keeps the 64-bit start of each of its files.

**Test.** `UnreadAnswersTest.aPurgeOfAFileThatItNeverReadLeavesTheAnswer`, `LateStartsTest.aPurgeOfAFileThatItNeverReadLeavesALargeJobItsRetry`

**Cost.** Eight bytes a file while an answer lies unread, which the seats' estimate counts. Jobs that have ended are still matched loosely, and can lose their messages to it.

**Passed over.** Four bytes for every file. A purge of 5,000 files would then match a query of a million by chance, more often than not.
