# One flipped bit in the disk's label stopped the peer

**Found by** a model, as tester of faults under load.

**How it showed.** The peer exited at each start, with all its copies sound.

**Cause.** Any text that didn't match was taken for a newer release's.

**Fix.** Only a first line with a higher version is refused. Other damage gets a new label, as a missing one does, and the inventory brings the copies back.

**Test.** `RestartTest.aFlippedBitInTheLabelCostsNoCopy`.

**Cost.** None.

**Left.** The one flip that turns the version 3 into 7 still stops the peer, with a message that names the cure. A checksum would need a new version of the label.
