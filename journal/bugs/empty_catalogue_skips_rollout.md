# An empty catalogue went to feature level 2 in the middle of a rollout

**Found by** a model, as tester of the [tags](../tags.md).

**How it showed.** After `admin recover --from-tags`, PCs with the older release were shut out.

**Cause.** A catalogue that knew no PC was taken for a new cluster's, which begins at the highest level.

**Fix.** Only the first epoch does so. A recovery's empty catalogue begins at the level that all who answered know. Letting it always begin at 1 and rise later failed 8 of 100 seeds, in which the salvage came too early. An older PC that is off then is still told to upgrade when it returns.

**Test.** `SalvageTest.anEmptyCatalogueInTheMiddleOfARolloutShutsNoPcOut`.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
