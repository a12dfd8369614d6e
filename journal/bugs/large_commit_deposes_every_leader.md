# A large commit deposed one leader after another

**Found by** a model, as tester of the coordinator's survival.

**How it showed.** On 1 Gb/s ports, a put of 400,000 files with long paths never committed, and the leader changed 8 times.

**Cause.** The commit was one entry of 50 MB, sent to ten members ahead of the heartbeats. Each repeat was logged whole.

**Fix.** The client sends the names in parts of 500 kB. Any other large request goes through the log in `Instalments`, and a repeat of one that is waiting isn't logged. See [weighing requests](../weighing-requests.md).

**Test.** `CommitPartsTest`, `LargePutsTest.aCommitInPartsShowsNothingUntilItsLastAndSurvivesASnapshot` and `LargeJobsTest.aLargeDecisionIsLoggedOnceAndInPiecesThatEverySeatCanFollow`.

**Cost.** Both need feature level 2. The last part still makes the whole tree in one step: the tester's case committed with no change of leader, but on a machine with a load of 80 another user's read took 13 s.
