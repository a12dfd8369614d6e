# The late parts of an altered output never come back (open)

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** A note was added to an output while its laptops were off. A recovery brought back 9 of 16 parts. When the laptops returned, the rest were called incomplete, and `--discard-unnamed` deleted them.

**Cause.** Only the tags of objects that are still unnamed can show that an output was altered, and the first run had named those.

**Fix.** None yet: there was no time.

**Test.** `JigsawTest.theRestOfAnAlteredOutputComesOutOnceTheOtherPartsHaveNames`, expected to fail. It covers only the last step: a fix must also give the jigsaw what is named already. Two stories in the simulator failed to show the bug, for reasons not traced.
