# Recovery from a long copy timed out at every try

**Found by** a model, as tester of the operator's tools. 700 small puts and a round trip of 40 ms were enough.

**Cause.** A copy went one piece to a round trip, with 60 s for all.

**Fix.** A megabyte goes at a time, and the 60 s count from the last request.

**Test.** `RecoveryTest.aLongCopyIsRecoveredOverALinkWithSomeDelay`.

**Cost.** None known.
