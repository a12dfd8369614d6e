# One PC's departure crashed the leader of an office with two sites

**Found by** a model, as tester. Shown on real processes.

**How it showed.** A PC was switched off while a job mapped, and the leader stopped with a `NullPointerException`.

**Cause.** `JobZones` lists a floor's PCs as of the last review. A PC with no input left drew the departed one to help, and `CoreSharing` looked for its pool of cores, which had gone with it. The simulator's PCs had no pools, or shared them, so none was ever empty.

**Fix.** The draw asks the roster whether the PC is still there, and `CoreSharing` gives one that has left no neighbours, whoever asks. Every simulated PC now has a pool, as a desktop does.

**Test.** `TwoSitesTest` threw in 5 seeds of 5 without it.

**Cost.** None.
