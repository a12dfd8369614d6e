# During a rollout, one nap made a whole job start again

**Found by** a model, as tester of the fix for mixed releases.

**How it showed.** The last older seat slept for 20 s, and every finished map ran again.

**Cause.** After 10 s without that seat the work went to the newer PCs, which revokes the older ones' results; and back when it woke.

**Fix.** The work changes hands only after two minutes, as long as a finished map waits for its holders.

**Test.** `UpgradeTest.aNapOfTheLastOlderSeatCostsNoFinishedMap`

**Cost.** If the last older PC is switched off, jobs wait for two minutes. A longer absence still restarts them.

**On the way.** The longer wait alone passed the test and not the tester's script. A new leader, such as the one that follows a sleeping older leader, knew of no older member at all. It now starts from the releases in the log, and the test changes the leader too.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
