# A base with no files crashed every seat

**Found by** a model, as tester of the leads that earlier testers had left.

**How it showed.** After the empty files of twenty days were put again, the next run but one crashed the seats, and again at each restart.

**Cause.** As in [the fold that counted twice](fold_counts_records_twice.md), but no file at all was marked as in the base. The base became a winner with no splits, and `Winners.place` threw within `apply`.

**Fix.** The same. The leader checks a state before it logs a plan that uses it, so a bad one never reaches `apply`.

**Test.** `RandomNightsTest.aStateThatIsInDoubtCostsAFullRun` spoils a stored state in nine ways.

**Cost.** None beyond that fix's.
