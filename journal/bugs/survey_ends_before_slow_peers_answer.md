# A recovery's survey ended before most peers had answered

**Found by** a model, as tester of the operator's tools. On a loaded machine 14 of 139 peers were heard, so an older catalogue could have been chosen. The others were named as absent.

**Cause.** The survey lasted 4 s, whatever happened in them.

**Fix.** It goes on, for up to a minute, until there has been no new answer for 3 s and every peer that has shown that it runs has said what it holds. So does the second reading, of the frozen peers.

**Test.** `BranchesTest.aSurveyGoesOnWhileAnswersAreStillComingIn`.

**Cost.** Up to a minute for each reading, if a peer runs but can't read its disk.
