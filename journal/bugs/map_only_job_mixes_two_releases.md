# A job's output mixed two releases' work

**Found by** a model, as tester of upgrades.

**How it showed.** A job without reducers ran through an upgrade. Of 30,000 equal rows, 4,043 came out one way and 25,957 another.

**Cause.** A restart revoked only maps whose output a reduce would read.

**Fix.** See [two releases in one office](../two-releases.md). Every winner of the first release is revoked. In general, a job's winners are all of one release.

**Test.** `UpgradeTest.noOutputMixesTheWorkOfReleasesWhoseTasksFollowOtherRules`, whose five seeds fail without the fix, and `KeptStateIT`.

**Cost.** A job that runs through an upgrade does its tasks again.

**From 0.4.0** an office runs [one release at a time](../one-release.md), so the tests named here have gone.
