# An acknowledged put was deleted by seats that went back to the middle of its commit

**Found by** a model, as the author of [confirmations](../confirmations.md), and shown by another, as fixer, in the simulator only.

**How it showed.** No PC wrote the put's second round of tags, and it was acknowledged after half a second, or by the next leader. Then every seat was put back to a backup from between its preparation and its commit. That history gave the put up, and deleted its chunk.

**Cause.** Only a tag that is numbered beyond a history's last commit guards a copy from it. A prepared tag has the preparation's number, which that history knew.

**Fix.** A put is acknowledged only once each of its tags is on a PC without the mark. The commit's reply names its preparation, so a new leader that answers a repeated request finds the files wherever they have moved, and sends that round again.

**Test.** `ConfirmationsTest.aPutWhoseLastTagsAreLateOutlivesSeatsThatArePutBack`. Both cases fail without the fix.

**Cost.** A put whose second round takes over half a second, as with very many chunks, is acknowledged that much later. It was not timed. A new leader walks the tree once for each commit that is repeated to it.
Jobs don't wait: to such a history the job is still running, and it commits again.

**Rejected.** Keeping whatever has a prepared tag. The disks are the same as after a leader's crash, so each put that was abandoned then would pass for a lost history's.
