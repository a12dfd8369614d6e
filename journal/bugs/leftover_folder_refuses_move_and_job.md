# A missing part's empty folder still gets in the way

**Open: there was no time.** Found by a model, as tester of [the fix that missed it](leftover_folder_refuses_sound_work.md).

**How it showed.** An `mv` and a job's output to its name were refused, and a reader of the rest couldn't read a snapshot. 0.4.0 takes all three. After a put has filled it, `trash restore` of that name brings the empty folder, though the files can still be restored one by one.

**Cause.** Only `Puts.checkVacant` and `Selection.matches` pass over such a folder. Keeping a missing part's rights apart from the tree would end the kind.

**Test.** `AbsentPartsTest.aMissingPartCanBeMovedIntoPlace` shows the `mv`. It is expected to fail.
