# An output was reported with fewer than three tagged copies

**Found by** a model, while fixing [the same for puts](holder_absent_at_commit_has_no_tag.md).

**How it showed.** In the simulator every disk failed to write tags, the job was reported committed, and then every catalogue was destroyed.

**Cause.** A job's answer waited for tags only until nothing had gone forward for 3 s. It didn't wait at all if the output had been moved, or in `job list`.

**Fix.** [One rule for every answer](../confirmations.md). A job commits only with three working holders of each part, and then shows as running, with a named stall, until they have its tags.

**Test.** `ConfirmationsTest.anOutputIsReportedOnlyOnceItsHoldersHaveTags`, and those after it.

**Cost.** A job stalls while no third PC can take a copy or a tag.

**Wrong guess.** This was thought to need a new job state, which every client would have to learn.
