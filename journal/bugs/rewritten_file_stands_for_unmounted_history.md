# Files that are written again stand for an unmounted share's history

**Open.** Found by a model, as tester of a change. 0.4.0 has it too.

**How it showed.** An export rewrote its last 7 days into a bare mount point, and `sync --delete` trashed the 7 before them. So did a large `customers.csv` beside 20 batches.

**Cause.** `BareFolders` counts a rewritten file as a replacement for lost ones.

**Why it is open.** Counting it only against its own earlier version was tried. That refused a sound source in `SyncIT.aSourceThatIsNotMountedRemovesNothing`, and was undone. Remembering which folders were mount points is untried.

**Test.** `WholeDaysIT.daysThatAreWrittenAgainDoNotStandForEarlierOnes`, expected to fail.
