# `fsck PATH` never read a compressed file's stored text

**Found by** a model, as tester of the store. It exited 0 with every copy of that text damaged.

**Cause.** It counted those chunks, but had only the file's own read.

**Fix.** It opens files with their text. A chunk whose present holders all failed to answer now counts as unreachable,
too.

**Test.** `CopiesIT.theStoredTextOfACompressedFileIsCheckedAndReplacedToo` and
`TrimmerTest.aChunkWhoseHoldersDidNotAnswerACheckIsUnreachable`. Both fail with the fix taken out.

**Cost.** More is read.
