# A folder comes back with gaps, and nothing says so

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** An output with a note added came back with 9 of 16 parts and `_SUCCESS`. A folder that was put came back with 6 of 12 files.

**Cause.** Only an unaltered output's tags have its size, so other files are judged one by one.

**Fix.** A put or an output comes back only when [its ring](../rings.md) closes, and then in one step. Three twins went with it: a run that was cut short left part of a folder, a folder was split if some tags had missed its move, and it was mixed with the one that it had replaced.

**Test.** `RecoveredFoldersTest.anAlteredOutputComesBackWholeOrNotAtAll`, `aFolderThatWasPutWaitsWholeForHoldersThatReturnLater` and one for each twin. `FileReassemblerTest.tagsOfAnyAgesNeverHideAMissingPart` tries every mix of ages for five parts.

**Cost.** The whole files of a put that has lost one need `--incomplete`.
