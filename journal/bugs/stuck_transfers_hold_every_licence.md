# One hung disk held a job's only licence

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** Under `--at-once 1`, an attempt waited for its PC's hung disk, and the job stood beside five sound PCs.

**Cause.** Only a rival ended a transfer that stood still, and a rival needs a licence.

**Fix.** While no licence is free, such an attempt is [given up after a minute](../licences.md), and the job avoids its PC for ten.

**Test.** `LicencesTest.aTransferThatStandsStillGivesItsLicenceUp` hung in 3 seeds of 5 without it.

**Cost.** A result that was only waiting to be stored is computed again.
