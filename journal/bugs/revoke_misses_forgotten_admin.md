# A revocation missed the role that a recovery had forgotten

**Found by** a model, as tester of the operator's tools.

**How it showed.** A recovery forgot an administrator, who was added again as an analyst. `user revoke` exited 0, and her first profile still purged another's file.

**Cause.** A name was barred in both roles only if it was [not listed](recovery_leaves_user_unrevocable.md).

**Fix.** In a recovered office, or with `--unlisted`, a person is always barred in both roles.

**Test.** `PrincipalRegistryTest.soIsTheOtherRoleOfSomeoneWhoWasAddedAgain`, which failed before.

**Cost.** One more line in the list of revocations. Adding her again doesn't itself end the forgotten profile: revoke the name first.
