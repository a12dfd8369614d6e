# After 500 jobs, a quarantined PC had "worked on no committed output"

**Found by** a model, as tester of the operator's tools.

**How it showed.** A PC computed the night's output, and 520 small jobs ran on others. `status` then gave it the all-clear, though that output was in use.

**Cause.** `Provenance` kept the last 500 commits, and "forgotten" was shown as "none".

**Fix.** An older job's workers are kept for as long as its output is stored. Those of a table's earlier statements pass to its next one. Every hundredth job clears out the rest. A catalogue of 0.6.0 that had reached 500 is marked as having gaps, and `status` says so.

**Test.** `QuarantineTest.anOutputIsNamedForAsLongAsItIsStoredAndATableForAllItsStatements`.

**Cost.** A bit for each PC and stored output, and a walk through the folders for every 100 jobs. A table is listed with a later job than the one that the PC worked on.

**Left.** A quarantine hands over the list once, so a PC that is cleared and quarantined again has only its newer work listed.
