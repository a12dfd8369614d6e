# A restore couldn't be run again after a recovery from its middle

**Found by** a model, as tester, by reading; shown by a model, as fixer, in the simulator.

**How it showed.** A restore ended, every newer catalogue was lost, and the recovery began from a copy that had the restore as unfinished. The files came back from their tags. A second run of the restore was refused with "lost a copy", as each later one would be.

**Cause.** A restore took only objects that have no name, and the recovery had named them.

**Fix.** A restore also takes objects that a recovery has brought back. Its files and those below `/recovered` become twins of one commit, as a restored snapshot's are, so they share their objects' tags and are charged once. The last step gives up only the holds that no file accounts for, since a salvaged object may or may not have the restore's.

**Weighed, not built.** A recovery could end the restore and doubt all its leases, but one that was truly unfinished could then not be resumed. It could leave a restore's objects alone, but the backup may be gone by then.

**Test.** `RestorationTest.itCanBeRunAgainAfterARecoveryFromACopyOfItsMiddle`, which was expected to fail before.

**Cost.** The last step of a restore looks at the files that the cluster has, of which there are none as a rule.
