# A catalogue from before the upgrade read no tags

**Found by** a model, as tester of the operator's tools, on real processes.

**How it showed.** The recovered catalogue was at feature level 1, and waited for destroyed PCs to be upgraded. `admin recover` said that there was nothing to recover.

**Cause.** The level rose only once every PC in the catalogue had the new release.

**Fix.** A present PC that has tags shows that the office had reached level 2, so absent ones are not waited for. Until the level rises, nothing that such a PC's inventory shows is deleted. `admin recover` waits for it, or says what is in the way.

**Test.** `SalvageTest.aCatalogueFromBeforeAnUpgradeDoesNotHideLaterFiles`.
