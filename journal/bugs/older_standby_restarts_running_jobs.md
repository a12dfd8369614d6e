# An older PC that was made a standby restarted running jobs

**Found by** a model, as tester of the operator's tools.

**How it showed.** Every member was upgraded, and one desktop wasn't. A standby's owner came back, the older desktop took its place, all the work went to that one PC, and 42 finished maps were thrown away.

**Cause.** Invitations ignored releases, and any older member hands the work to the older PCs.

**Fix.** While the newer PCs have the work, an older PC is invited only for a seat that no newer PC can fill, and never to stand by or to improve the spread.

**Test.** `UpgradeTest.anOlderPcIsNotMadeAStandbyAtTheCostOfAJobsWork`.

**Cost.** Late in a rollout, a small office may have fewer standbys. Filling a seat with an older PC still restarts running jobs: the seats come first.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
