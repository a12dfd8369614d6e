# A recovery forgot a backup

**Found by** a model, as tester of the operator's tools.

**How it showed.** The folder had first been used in the lost history. Nothing was said to remain, while it restored the row.

**Cause.** Only the catalogue knew the folders.

**Fix.** `admin recover` tells it of each that the profile remembers.

**Test.** `KnownFoldersTest`

**Cost.** Folders that were forgotten on purpose are listed again. Those of other profiles are still missed until their next run.
