# PCs that slept for three days were never woken again

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** After a long weekend with no job, files had no sound copy and puts were refused, though one call would have brought each PC.

**Cause.** A PC is lost after three days. Nothing called it before that, and the waker left out the lost.

**Fix.** Every 20 minutes the leader calls each PC that has been away for two days, lost or not.

**Test.** `WakerTest.aPcIsCalledBeforeItIsGivenUpAndAfterwards`.

**Cost.** An idle office's PCs are switched on every two days, and a dead one is called until it is removed.
