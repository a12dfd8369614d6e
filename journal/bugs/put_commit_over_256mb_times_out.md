# A commit of over 256 MB timed out at every try

**Found by** a model, as tester of the coordinator's survival.

**How it showed.** A put of 110,000 files with 150 `--columns` sent all its data, and exited 3.

**Cause.** The commit had the columns once for each file, and was too large to send.

**Fix.** It goes in parts, with the columns once in each. The copy that each file keeps is weighed. See [weighing requests](../weighing-requests.md).

**Test.** `CommitPartsTest`, `LargePutsTest.howEachFileIsToBeReadIsWeighed` and `AwkwardFilesIT.aPutWhoseFilesAllHaveLongColumnsIsStoredOrRefused`.

**Cost.** It needs feature level 2.
