# An erased row stayed in a shipped copy

**Found by** a model, as tester of declared tables.

**How it showed.** The list was empty while an idle worker had the table's text on its PC's disk.

**Cause.** A PC counted as clear by its store alone, and workers went by a timer of two minutes.

**Fix.** Such workers end with their job. A PC reports how many still have a folder, and isn't clear until none has.

**Test.** `WorkersTest.aCopyOfStoredFilesCountsUntilItHasGoneWithItsJob`

**Cost.** A PC stays listed while it runs any job that ships stored files.
