# A recovery charged a writer's files to the folder's owner

**Found by** a model, as tester of the operator's tools.

**How it showed.** A loader had stored 3 MB in the folder of an analyst whose quota is 1 MB. Once a recovery had brought them back, she could store nothing, and he could not purge them.

**Cause.** A tag had a file's owner, and not its payer.

**Fix.** It has the payer too, if that is someone else.

**Test.** `TaggedRightsTest.aWritersFilesComeBackAtHisCharge`.

**Cost.** A name more in those tags, which are sealed again once, after the upgrade.
