# A dirty log hid files in two encodings

**Found by** a model, as tester of input files.

**How it showed.** Once cut, a log with both kinds of bytes let a UTF-8 file and a Latin-1 file pass. Two such logs failed a job.

**Cause.** Each split was judged alone, and only the first file of each kind was kept.

**Fix.** From feature level 2, a job keeps a hash of each file of lines that gave either kind, and judges them at its commit.

**Test.** `EncodingsTest.filesOfLinesAreJudgedWholeHoweverTheyAreSharedAmongMaps`, and `MisleadingTextTest.twoEncodingsAreRefusedAfterADirtyLogInPieces`.

**Cost.** The refusal comes at the job's end. The coordinator holds an entry for each such file, which its memory limit doesn't count.

**On the way.** Forgetting a file once it proves dirty doesn't do: the files that were passed over meanwhile are lost.
