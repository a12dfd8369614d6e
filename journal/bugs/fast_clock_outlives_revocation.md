# A certificate from a fast clock outlived its revocation

**Found by** a model, as fixer of the seats, following a suspicion in [the leader's twin of it](revoked_user_readmitted_by_clock.md). It was shown in the register, and not on real processes.

**How it showed.** A PC or person was admitted under a leader whose clock was fast, and a recovery or a restore forgot that. `peer revoke --force`, `user revoke` or `--unlisted` then exited 0, and the leader refused the name.
But the revocation's generation was below the certificate's, so the other peers still took it, and a second recovery would have let it in again.

**Cause.** A revocation bars the certificates of lower generations, and these come from the clock. Within one history they rise whatever the clock says, but a lost history's are unknown.

**Fix.** In a recovered office, or with `--unlisted`, a revocation's generation is a century ahead. Only that name's later admissions and revocations go on from there.
So that a second loss can't shut the name out for that long, the leader logs with each admission the generation that the peers' list bars for it. All this needs feature level 2.

**Tests.** `PrincipalRegistryTest.aRevocationOutranksWhatALostHistoryCertifiedByAFastClock` failed before. `RevocationsTest.aNameIsAdmittedAboveARevocationThatOnlyThePeersRemember` has the second part.

**Cost.** One field in the log. A PC that joins under such a name is listed as seen just now, until it first reports.

**Limits.** After a restore with no recovery, a plain revocation and `--rejoin` still go by the clock and by what the peers remember. They may miss a later certificate of that name from the lost history, which `--unlisted` bars.
The first version [missed more](rejoin_leaves_century_certificate.md).

**Rejected.** Moving the register's own generation ahead. Later admissions would then no longer follow the clock, which is what orders them across a loss.
