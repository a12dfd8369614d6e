# Many doubts hide one more of their sort

**Open: there was no time.** Found by a model, as fixer, by reading, and shown on a worker.

**How it showed.** Forty programs fail harmlessly. With a needed one failing too, the task has the same eight doubts.

**Cause.** Eight of each sort are kept. Between equal doubts the longer output wins, but outputs of as many records are taken for a random map's.

**Not built.** An exact count makes more sound jobs fail whose [warnings vary](varying_warnings_fail_sound_job.md), so that must be cured first.

**Test.** `DisturbancesTest.manyHarmlessDoubtsHideNoneOfTheirOwnSort`, expected to fail.
