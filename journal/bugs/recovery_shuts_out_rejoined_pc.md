# A recovery shut out a PC that had joined again

**Found by** a model, as tester of the operator's tools.

**How it showed.** A PC was revoked and joined again. A recovery took a copy from between the two. The leader refused the PC, and the files that only it had tags for didn't come back.

**Cause.** The transport bars certificates that are older than a revocation. The leader went by the name alone.

**Fix.** A link tells the generation of the certificate that was shown. If that is later than a revocation [from before the recovery](revoked_user_readmitted_by_clock.md), the leader lets the PC or person in, and logs that the name has a holder again. The revocation stays, for the older certificate. This needs feature level 2.

**Test.** `RevocationsTest.aRevokedNameIsAMemberAgainOnlyWithACertificateFromAfterItsRevocation`.

**Cost.** One record. Like anyone whom a recovery forgot, it can't renew its certificate until it is added again.
