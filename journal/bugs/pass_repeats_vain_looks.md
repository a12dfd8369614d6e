# The scheduler repeated the same vain looks without end

**Found by** a simulated night of 500 PCs whose clock stood still at 86% mapped. Three stack dumps were all in one pass of the scheduler.

**Cause.** A pass ends when its budget is spent, and puts back the peers that it hasn't finished. Looking through a peer's splits counts against that budget.
Peers that held many splits, and could map none for want of a link, spent it in the first of the pass's searches. So all were put back, and the next pass was the same.
Vain looks earn a rest only while over 100,000 splits are pending. A real leader would have spun, and left the peers behind those without work.

**Fix.** Looks no longer cut short the turn of a peer that has begun it, so each pass deals a task or finishes a peer.
Resting after shorter backlogs too would only have moved the threshold.

**Test.** `NightTest.peersThatHoldMuchAndWaitForALinkDoNotKeepTheLeaderLooking` fails without the fix: the modelled seat counts the actions that take no time, and throws at 100 for each PC.
