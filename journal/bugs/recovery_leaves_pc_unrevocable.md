# After a recovery, a stolen PC could not be revoked

**Found by** a model, as tester of the operator's tools. The recovered catalogue didn't list the PC, so `peer revoke` knew no such peer, and it became a member when it was plugged in again.

**Cause.** [The same bug](recovery_leaves_user_unrevocable.md) had been fixed for people only.

**Fix.** In an office that has been recovered, at feature level 2, `peer revoke --force` bars any name, and says if one was not listed. Without `--force` the refusal names that option, since nobody knows what such a PC holds.

**Test.** `PrincipalRegistryTest.aPcThatARecoveryForgotCanBeRevokedByForce`.

**Cost.** There a mistyped name gets a message, and exit status 0.
