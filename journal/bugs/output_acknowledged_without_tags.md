# An output can be reported with fewer than three tagged copies (open)

**Found by** a model, while fixing [the same for puts](holder_absent_at_commit_has_no_tag.md).

**How it showed.** In the simulator every disk failed to write tags, the job was reported committed, and then every catalogue was destroyed.

**Cause.** A job's answer waits for tags and further copies only until nothing has gone forward for 3 s, and for copies only in the minute after its commit.

**Why it is open.** The answer is the job's status. Holding it back would make `job status` and `job wait` exit 3 for as long as the disks are full. A fix needs a state between running and committed, which the log and every client would have to learn. It was not tried.

**Test.** `ConfirmationsTest.anOutputIsReportedOnlyOnceItsHoldersHaveTags`, expected to fail.
