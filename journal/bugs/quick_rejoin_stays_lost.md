# A revoked PC that joined again at once stayed lost

**Found by** a model, as tester of the operator's tools. Its copies were not found, and it stored nothing.

**Cause.** The leader logged a return only of a peer that was away or had changed.

**Fix.** It logs that of a lost peer too.

**Test.** `ComingAndGoingTest.aRevokedPcThatJoinsAgainAtOnceIsAMember`. It fails with the fix taken out.

**Cost.** None.
