# A restore charged a loader's files to the owner

**Found by** a model, as tester of rights and quotas.

**How it showed.** She was then far over her quota, and her running job failed.

**Cause.** The folder's owner became the payer of every restored file.

**Fix.** Each keeps its payer, who is charged once for it and its twin.

**Test.** `RestoredRightsTest.aGivenPartStaysGivenAndEachFileKeepsItsPayer`

**Cost.** None.
