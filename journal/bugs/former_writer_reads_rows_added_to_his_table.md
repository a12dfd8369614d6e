# A former writer read new rows of his table

**Found by** a model, as tester of rights and quotas.

**How it showed.** He had created it in a shared folder. After `unshare`, he read all that the folder's owner added.

**Cause.** Such a table is a guest's output, but the check for those looked only above the table.

**Fix.** Only its maker changes it, until `chown` gives it away.

**Test.** `RestoredRightsTest.onlyItsMakerAddsToAWritersTableUntilItIsGivenAway`

**Cost.** The folder's owner can't delete from it or compact it either. She can still remove it.
