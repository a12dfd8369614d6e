# `--rejoin` did not put out a PC whose certificate was a century ahead

**Found by** a model, as tester of [the fix for fast clocks](fast_clock_outlives_revocation.md), which caused it.

**How it showed.** In a recovered office a PC was revoked and joined again, and a second recovery forgot both. Its replacement joined with `--rejoin`, and the old PC's credentials still worked.

**Cause.** The second join's generation lay just above a revocation that was a century ahead. The revocation that `--rejoin` makes went by the clock.

**Fix.** In a recovered office that revocation is a century ahead too. And every revocation lies above any admission that can have followed the one which the peers remember.
A twin: readmitting such a certificate moved the whole register's generation ahead. It no longer does.

**Test.** `PrincipalRegistryTest.aNameThatALostHistoryRevokedAndAdmittedAgainCanBePutOut`, whose three cases failed before.

**Cost.** One more field in the log.
