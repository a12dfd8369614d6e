# Ties came in the wrong order if their sums were negative

**Found by** a model, as fixer, by reading; a test then showed it.

**How it showed.** The manual says that a group's ties come in the order of their values. With a `sumField()`, 2.5 came before -1, and -1 before -3.

**Cause.** A sum was shuffled as the bytes of its doubles, and bytes are what is compared. A sum of several parts began with its smallest.

**Fix.** The field begins with the rounded sum, in bytes that sort as numbers do. The exact parts follow only if there are several. A field that was not set is sent as zero. Summaries keep the old form, since their size is capped.

**Test.** `ReproducibleSumsTest.tiesComeInTheOrderOfTheirSums`, which failed before.

**Cost.** Eight more bytes for a sum that no one double holds. The shuffle's form changes, but no run outlives a switch of release. The risk job has no such field.
