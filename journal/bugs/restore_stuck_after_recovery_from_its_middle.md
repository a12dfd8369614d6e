# A restore can't be run again after a recovery from its middle

**Open: there was no time.** Found by a model, as tester, by reading; shown by a model, as fixer, in the simulator.

**How it showed.** A restore ended, every newer catalogue was lost, and the recovery began from a copy that had the restore as unfinished. The files came back from their tags. A second run of the restore was refused with "lost a copy", as each later one would be.
By the code, files whose chunks that copy had yet to list don't come back, though their chunks are kept.

**Cause.** A restore takes only objects that have no name, and the recovery has named them.

**Weighed, not built.** The last step could accept named objects, but two files would then share a chunk's one tag. A recovery could end the restore and doubt all its leases, but one that was truly unfinished could then not be resumed.

**Meanwhile** the backup is untouched, and restores into another new cluster.

**Test.** `RestorationTest.itCanBeRunAgainAfterARecoveryFromACopyOfItsMiddle`, expected to fail.
