# Kept files ran one leader after another out of memory

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** A job kept 400,000 files under a heap of 300 MB. At its commit the seats exited until there was no quorum, and again after a restart.

**Cause.** A kept file weighed only its few bytes in a winner's record.

**Fix.** It [weighs as the file that it will be](../large-outputs.md), from when its task wins, and so does a partition's file. A job that outgrows the seats fails with that reason.

**Test.** `LargeOutputTest.itWeighsNoLessThanItsOutputWill`.

**Cost.** Such a job fails part of the way through, since nobody knows beforehand how many files it will keep.
