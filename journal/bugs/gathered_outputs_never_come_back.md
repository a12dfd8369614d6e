# A folder of two jobs' parts never comes back

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** Two jobs' parts and a `_SUCCESS` were moved into one folder. A recovery left it out, with every holder on.

**Cause.** The folder passes for one output, so each tag has the folder's size. The recovery adds up each job's parts apart, and neither reaches it.

**Fix.** Each job's parts have [their own ring](../rings.md), wherever they were moved.

**Test.** `RecoveredFoldersTest.partsOfTwoJobsComeBackFromOneFolder`.
