# An empty catalogue went to feature level 2 in the middle of a rollout

**Found by** a model, as tester of the [tags](../tags.md).

**How it showed.** After `admin recover --from-tags`, PCs with the older release were shut out.

**Cause.** A catalogue that knew no PC was taken for a new cluster's, which begins at the highest level.

**Fix.** Only the first epoch does so. A later one rises once the peers have arrived, if all of them can. An older PC that is off then is still told to upgrade when it returns.

**Test.** `SalvageTest.anEmptyCatalogueInTheMiddleOfARolloutShutsNoPcOut`.

**Cost.** Such a recovery takes a few seconds more.
