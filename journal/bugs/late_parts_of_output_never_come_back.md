# The late parts of an altered output never come back

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** A note was added to an output while its laptops were off. A recovery brought back 9 of 16 parts. When the laptops returned, the rest were called incomplete, and `--discard-unnamed` deleted them.

**Cause.** Only the tags of objects that are still unnamed can show that an output was altered, and the first run had named those.

**Fix.** [A ring](../rings.md) links the parts, whatever is added beside them, so the first run names none and the second all. `--discard-unnamed` first brings back every whole file.

**Test.** `RecoveredFoldersTest.theLatePartsOfAnAlteredOutputComeBackWithTheRest` and `discardingKeepsTheWholeFilesOfAFolderThatLostOne`. The expected failure in `FileReassemblerTest` was written in the old tags' fields, and is now `aPartThatComesAfterTheOthersHaveNamesCanStillComeBack`.
