# A fold counted records twice

**Found by** a model, as tester of the leads that earlier testers had left.

**How it showed.** An empty file of an earlier day was put again. After the next fold, an `--incremental` script counted part of that day twice, every night.

**Cause.** All empty files have one content id, so the new one passed for the kept one, but it got the new put's cohort. A kept map then had files of two cohorts. `StateWriter` judged a map, and a file, by its first split, so a file could lie partly in the base and be marked as outside it.

**Fix.** A reused file keeps its cohort, whatever its date is now. `StateCoverage` also works out from scratch which splits a state holds. A state must hold each exactly once to be written, and none twice to be reused. Otherwise the run is a full one, and says why.

**Test.** `RandomNightsTest` follows every record through 12 seeds of 70 days, with empty files, corrections, purges, restarts and folds. It also fails if the check ever has to step in.

**Cost.** One pass over the state's splits at each submit and commit. Outputs that were committed wrong stay wrong.

**What failed, or was passed over.** A new content id for each empty file would have cured it too, but putting one again would then cost the whole base.
