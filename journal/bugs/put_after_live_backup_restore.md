# After a restore, new puts were acknowledged and never stored

**Found by** a model, as tester of the operator's tools. The backup had objects that its log did not. `cat` of a new
file failed for good, and `fsck` exited 0.

**Cause.** The restored log gave out the same ids, and a holder acknowledged a write to an id that it had.

**Fix.** Serials start at random, and a holder compares the bytes. See [Ids that outlive the log](../object-ids.md).

**Test.** `LeaseTest.twoPutsThatAreGivenTheSameLeaseNumberTheirObjectsApart`, `AttemptIdsTest`,
`ParityTest.otherChunksUnderTheSameLeasesGetOtherParityIds` and
`DiskFaultsTest.otherBytesUnderAnIdThatIsHeldAreNotAcknowledged`. All fail with the fix taken out.

**Cost.** Objects that a restored catalogue has forgotten stay on the disks.
