# Two recoveries from one catalogue gave out the same ids

**Found by** a model, as tester of the operator's tools. Reads of the second epoch's file failed, and 27 of the first
one's 102 objects were deleted.

**Cause.** Each recovery skipped the same number of leases.

**Fix.** The gap is random, and a lease that an inventory shows before the log has come to it is never opened. See [Ids
that outlive the log](../object-ids.md).

**Test.** `ReconcilingTest.twoRecoveriesFromOneCopyGoOnFromDifferentLeases` and
`objectsOfALeaseThatTheLogHasNotComeToNeverBecomeGarbage`. Both fail with the fix taken out.

**Cost.** None known. The two epochs still give out the same job numbers.
