# By day a read waited 200 s for PCs that nobody would wake

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** With `wake=true` and working hours, a read of a file whose holders were away hung in silence.

**Cause.** Only the PC that was to pass a call on looked at the hours, since it alone knew its time zone.

**Fix.** Each PC tells its zone. The leader calls nobody, and has nobody wait, while all that are present are in working hours.

**Test.** `WakerTest.inWorkingHoursNobodyIsCalledAndNoReaderIsToldToWait`.

**Cost.** None. With sites in several zones, a read may still wait while one of them is at work.
