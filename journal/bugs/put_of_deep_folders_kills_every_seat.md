# A put of deep folders killed every seat

**Found by** a model, as tester of the coordinator's survival.

**How it showed.** 100,000 files, each 16 folders deep, ended seats of 260 MB at the commit, and again at each start.

**Cause.** Only files and their last names were weighed.

**Fix.** `PutNames` counts the folders too, for the client at the start and for the leader at the commit. See [weighing requests](../weighing-requests.md).

**Test.** `LargePutsTest.theFoldersOnTheWayAreWeighed`.

**Cost.** Such a put is refused before it sends anything. The estimate errs high: those seats now also refuse 100,000 files that each have one folder, at 125 MB of their 113 to spare, though that put did them no harm.
