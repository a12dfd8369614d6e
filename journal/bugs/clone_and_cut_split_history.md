# A clone and its original both voted during a cut

**Found by** a model, as tester of suspected faults. Each floor acknowledged a put, and both could be lost.

**Cause.** Only readmission checked for clones. A log that heard no leader woke anywhere.

**Fix.** A log that is a copy doesn't wake until it has heard every seat. A clone of a whole disk still can, and then both histories are kept: [When history is a tree](../branches.md).

**Test.** `BranchesTest.aCloneMakesNoMajorityOnTheFarSideOfACut`, and `aCloneThatMayNotVoteLeavesItsOriginalFreeTo` for a hang that my first fix caused.

**Cost.** None known.
