# Tiny slow files ran as one long map

**Found by** a model, in the audit from the outside.

**How it showed.** A script over 21 tiny files of 6 s each ran as one map of 128 s, with 13 slots idle. The manual said that a map takes 45 s at most.

**Cause.** Maps are sized by bytes until one has finished.

**Fix.** Until then, a small map of several splits that has computed for 15 s, at a pace that would take it over 90 s, is given up. Splits are then handed out singly until one has finished.

**Test.** `FirstMapsTest.aFewSlowSplitsAreSpreadOverTheIdleSlots`.

**Cost.** Such a job wastes 15 s once.

**On the way.** Spreading every small job over all slots would be simpler, but would give quick jobs more maps and more parts.
