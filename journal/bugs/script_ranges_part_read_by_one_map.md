# A part that scripts wrote in ranges could not be cut

**Found by** a model, as tester of jobs. A part of 28.7 MB from 7 ranges was read by one map under `--maps 8`.

**Cause.** Streaming tasks didn't report their whole lines, so the joined part passed for one that ends in mid-line.

**Fix.** They report them, as Java tasks do.

**Test.** `ScriptAftermathTest.aScriptsOutputSaysThatItEndsWithAWholeLine`, which was written as a known bug.

**Cost.** None.
