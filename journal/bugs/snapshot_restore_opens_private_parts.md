# A restored snapshot opened private parts

**Found by** a model, as tester of rights and quotas.

**How it showed.** A closed part or a private output left a shared folder. After a restore, all the folder's readers could read it.

**Cause.** Each name got the rights that it had at the time, so a name that had gone got none of its own.

**Fix.** A snapshot notes what is closed in it when it diverges, and at each later `unshare`. A restore closes those parts again, and names them. [The decision](../publishing.md).

**Test.** `RestoredRightsTest.whatWasClosedComesBackClosedUntilItIsShared`, `aRestoreOpensNothingAndLeavesWhatStayedAsItIs`

**Cost.** What left a shared folder under 0.6.0 returns for its owner alone, until she shares the folder again.
