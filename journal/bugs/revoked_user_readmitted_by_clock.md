# A revoked user was let in again by a clock that had been fast

**Found by** a model, as tester of [the fix for PCs that had joined again](recovery_shuts_out_rejoined_pc.md), which caused it.

**How it showed.** A user was added under a leader whose clock was an hour fast, and a recovery forgot him. `user revoke` exited 0, and his next request readmitted him.

**Cause.** Generations come from the clock, so his certificate looked later than the revocation.

**Fix.** A recovery marks the revocations that it finds, and only those yield to a later certificate. One that is made afterwards holds by name.

**Test.** `RevocationsTest.aRevokedNameIsAMemberAgainOnlyWithACertificateFromAfterItsRevocation`, its third case.

**Cost.** After a restore from backups with no recovery, a PC that had joined again must join once more. The peers' own check goes by generations, and [was fixed later](fast_clock_outlives_revocation.md).
