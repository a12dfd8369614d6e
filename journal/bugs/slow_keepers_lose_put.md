# One lost disk lost a put, if the keepers were slow

**Found by** a model, as tester of suspected faults. One desktop's disk died as a put returned. Three laptops, whose syncs took 1.2 s, had the bytes but no name.

**Cause.** Slow keepers were not waited for, so none of none was enough.

**Fix.** No timer excuses a put from being on three PCs: [A name on three PCs](../three-pcs.md).

**Test.** `AcknowledgementsTest.aPutOutlivesEveryDesktopHoweverSlowTheLaptopsAre`.

**Cost.** A put waits for slow keepers.
