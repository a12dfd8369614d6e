# Keepers' copies were of no use just after a switch

**Found by** a model, as tester of upgrades and the operator's tools. The only desktop lost its log while the office was stopped, and neither release could recover from the two laptops' copies.

**Cause.** Only members took a snapshot at a switch. A keeper's copy, and the log of a member that was off, still ended in records that the next release couldn't apply.

**Fix.** Two halves, since each switch is begun by the old release. 0.4.0's state machine is [frozen in a jar](../frozen-converter.md), which replays whatever that release left. And from now on the leader sends every keeper a bare snapshot before it logs a switch, so the promise doesn't rest on the next release alone.

**Test.** `SwitchTest.keepersAreLeftWithNoRecordOfTheOldRelease`. `KeptStateIT` recovers from a log and from a keeper's copy that the real 0.4.0 wrote.

**Cost.** A jar of 5 MB. A switch holds changes up for as long as the snapshots take, and 15 s at most. A keeper that is slower is left to the converter.

**Wrong turns.** Having the installed old release convert the copy was dropped on paper: a checkout has no old release.
