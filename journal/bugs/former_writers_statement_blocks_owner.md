# A writer's endless statement held a table

**Found by** a model, as tester of admitted and suspected bugs.

**How it showed.** Its owner's erasure waited behind it, and she could not cancel it.

**Cause.** Only its submitter or an administrator could cancel a job, though it reserves a name of hers.

**Fix.** Whoever owns a reserved name, or a folder above it, may cancel the job. That covers outputs and kept state too.

**Test.** `RestoredRightsTest.aJobStandsInTheWayOfItsFoldersOwnerAlone`

**Cost.** None.
