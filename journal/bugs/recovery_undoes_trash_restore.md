# A restored file expired in the trash after a recovery

**Found by** a model that read the code, and shown on the catalogue alone.

**How it showed.** A file was restored from the trash, and the office was then recovered from an older catalogue. The file was in the trash again, and was deleted within three days with no word.

**Cause.** A recovery doubted only the objects that had no name. The trash's had one.

**Fix.** What is in the trash at a recovery, or when a lost history's tags are first met, neither expires nor makes way for later outputs until `--discard-unnamed`. `admin recover` says so.
Reading the restore from the tags was rejected: they follow a restore late, and the next sweep writes over them.

**Test.** `NamespaceTest.whatARecoveryFindsInTheTrashStaysUntilUnnamedObjectsAreDiscarded` and `aCatalogueFromBeforeAnUpgradeHoldsItsTrashOnceItHasRisen`.

**Cost.** The file must be restored again, as any lost change must be made again. The trash keeps its room until then, unless it is emptied.
A catalogue that is recovered at feature level 1 is held only from its rise to level 2, since earlier releases must apply its records alike.
