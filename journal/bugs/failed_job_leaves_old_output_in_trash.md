# A job that failed at its commit left the old output in the trash

**Found by** a model, as the fixer who wrote the rule for acknowledgements.

**How it showed.** Every copy of a part was lost after the commit was logged, and before its tags were written. The job failed, its name held an output that lacked the part, and the output that it replaced was in the trash.

**Cause.** The commit swapped the outputs at once, but the job's end was told only after the tags.

**Fix.** [The tags come first](../confirmations.md). Until then the job runs, so a lost part is made again.

**Test.** `ConfirmationsTest.aPartThatIsLostBeforeItHasTagsIsMadeAgainAndTheOldOutputStaysUntilThen`.
