# After a restore from backups, whoever was admitted since could not be revoked

**Found by** a model, as tester of the fixes for [people](recovery_leaves_user_unrevocable.md) and [PCs](recovery_leaves_pc_unrevocable.md) that a recovery forgot.

**Cause.** Those went by the epoch. Seats that are all restored stay in theirs, and don't know that they have forgotten anybody.

**Fix.** An unknown name is a mistake or a forgotten one, and only the administrator knows. The refusal names `--unlisted`, with which `user revoke` and `peer revoke --force` take any name, at feature level 2.

**Test.** `RevocationsTest.aNameThatARestoreForgotIsRevokedOnRequest`.

**Cost.** One option. Taking any name by default would let a mistyped one exit 0 in every office.
