# A keeper with a nearly full disk held up every client

**Found by** a model, when a scenario with two full disks got no answer to `status` in two runs of three.

**Cause.** The keeper had room for the first piece of a copy, but not the second. Each first piece cleared its record of failures, so it was started afresh, and waited for, without end.

**Fix.** Failures count until the keeper has a whole copy. After two it isn't waited for.

**Test.** `AcknowledgementsTest.aKeeperWithNoRoomForAWholeCopyHoldsNobodyUp`.
