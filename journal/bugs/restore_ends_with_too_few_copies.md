# A restore ended with fewer than three copies

**Found by** a model, as tester of other testers' leads.

**How it showed.** A disk was replaced midway, and the restore exited 0 with most chunks on two PCs.

**Cause.** The last step asked for one copy.

**Fix.** It asks for three, and the command first sends again whatever has fewer. Copies on absent PCs count there, or a long restore in a working office would never end.

**Test.** `RestoreStepsTest.nothingGetsANameWhileAChunkLacksItsThirdCopy`.

**Cost.** At least one more look-up of every object. If the backup has lost chunks and `--allow-damaged` is given, only the command checks the copies.
