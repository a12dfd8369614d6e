# An administrator's `sync` gives new data to a guest who was shut out

**Open: there was no time.** Found by a model, as tester of [the fix that missed it](writers_put_goes_to_removed_guest.md).

**How it showed.** The source had a folder named as the guest's old output. The guest and an outsider read what was added to it. `put --replace` shuts both out. 0.4.0 has it too.

**Cause.** `FolderMerge.place` merges into an old folder before it asks who keeps it.

**Test.** `ClosuresTest.norDoesASyncAddToTheOutputOfOneWhoIsShutOut`, expected to fail.
