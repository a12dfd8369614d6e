# A job's `--null` is ignored for a file that has another, and an encoding

**Found by** a model, as tester.

**How it showed.** A job with `--null=-999` summed to -969, not 30, with exit 0. One file had been put with `--null NA --encoding windows-1252`. With either option alone it took the job's word.

**Cause.** `OptionsInForce` has two paths. One joined the lists of words, and the other took the job's only if the file had none.

**Fix.** Both join them.

**Test.** `OptionsInForceTest.aFileTakesAJobsWordsForMissingValuesBesideItsOwn`.

**Cost.** None.
