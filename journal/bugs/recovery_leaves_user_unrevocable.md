# After a recovery, an analyst could not be revoked

**Found by** a model, as tester of suspected faults. He had been added after the catalogue that was recovered, so he could read every file, and `user revoke` knew no such user.

**Cause.** A certificate is good without the catalogue, but a revocation needed an entry in it.

**Fix.** In an office that has been recovered, at feature level 2, `user revoke` bars any name, and says if it was not listed. Refusing unlisted certificates would have shut out the administrator who recovers.

**Test.** `PrincipalRegistryTest.someoneWhomARecoveryForgotCanBeRevoked`.

**Cost.** There a mistyped name gets a message, and exit status 0.
