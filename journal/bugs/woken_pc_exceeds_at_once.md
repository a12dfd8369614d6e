# A PC that woke ran its task beyond `--at-once`

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** A PC slept for 40 s with its clock stopped, and its licence went to another. On waking it ran its task to the end, as the third of two.

**Cause.** The leader adopted any attempt that could still win. The PC's own guard goes by a clock that had stood still.

**Fix.** `Licences` [decides on adoptions too](../licences.md), and refuses one that has no licence and has yet to finish computing.

**Test.** `LicencesTest.aPcThatWakesAfterItsLicenceHasGoneStopsItsTask`, and the check throughout seeds from 70,000,000.

**Cost.** The sleeper's work is lost, even if it was further on than its replacement.
