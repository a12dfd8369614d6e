# A job that was reported failed turned into committed

**Found by** a model, as tester of [the rule for acknowledgements](../confirmations.md), on real processes. That fix caused it.

**How it showed.** A part lost every copy while its job waited for tags, and `job wait` exited 1. Once the output was purged, as advised, it exited 0.

**Cause.** The leader worked the failure out for each answer, and logged nothing. With the output gone, nothing lacked a tag.

**Fix.** The failure is logged before it is told, and stays. The message also says that any output which the job replaced is in the trash.

**Test.** `ConfirmationsTest.aJobWhosePartIsLostBeforeItHasTagsFailsForGood`.

**Cost.** The job stays failed even if a lost PC returns with the part. Its name isn't given back to the old output, since readers may have seen the new one.

**Later.** [The tags now come before the commit](../confirmations.md), so such a part is made again. The test is now `aPartThatIsLostBeforeItHasTagsIsMadeAgainAndTheOldOutputStaysUntilThen`.
