# Readers that pass no data had finished maps run again

**Found by** a model, as fixer, while it checked [an earlier fix](floor_that_passes_no_data_stops_job.md) against the fourth promise. Shown in the simulator only.

**The promise.** To map again when no reader can fetch a run from any holder keeps it: no host has left, and waiting might never end. To do so while a sound holder is present does not.

**How it showed.** With two of six PCs passing no data, 9 of 15 jobs mapped again what sound PCs held.

**Causes, and their fixes.**

| Cause | Fix |
|---|---|
| On one floor, any two readers that stood still were believed, and an ill one misses every run | A reader that blames most of the office is not believed for ten minutes |
| The backup could go back to the PC that had made way for it, at a minute each time | That PC waits 2 s for another to take the task |
| Once a floor was doubted, its ill readers' failures counted against its sound holders | Only the failures of readers that the job trusts count against a present holder |
| When a home left, every run on a doubted floor counted as missed, though nobody had tried for it | A run with a present holder is given up only after a reader has tried |

**Tests.** `CutOffFloorTest.readersThatAreIllThemselvesCostNoFinishedMap` and `DoubtedHoldersTest`.
With every PC of eight ill, a PC got the reduce twice in six tries in 5 of 5 seeds without it, and in 3 of 30 with it. So that test was left out at first.
The cause, traced later: the wait held only for the backup of an attempt that had stood still for a minute, and not of one that was merely late. It now holds for every backup. `aReduceThatStoodStillOnAPcGoesToOthersFirst` failed in 7 of 40 seeds before, and in none after.

**Cost.** If most PCs of an office with one floor do pass no data, a job can wait ten minutes longer.

**On two floors,** an ill reader on each was still believed, since their reports are those of a whole ill floor and one sound reader. Now readers only raise the question.
Repair has up to five other PCs copy the run (`TrialCopies`), and the holders are doubted only if none can. A copy that succeeds also gives the readers one more holder.
The trial starts after 30 s of standing still, so it adds no wait. Doubted holders get no tasks, since the rerun had gone to those very PCs. `CutOffFloorTest.norDoTheyIfEachFloorHasOne` failed without this.

**What failed.** With the trial in place we deleted the rules on which readers to believe. On six PCs of which three are ill, every PC that could try a copy is ill, so sound holders were doubted. The rules went back in, and both must now agree.
Giving doubted holders no tasks then left an ill floor with no reader to agree about its other PCs, and `aJobOutlastsAWholeFloorOfThem` stalled. Once a floor has failed one trial, the trial alone decides for its runs.

**A wrong guess.** A job that took over 300 s was put down to two ill PCs passing its reduce back and forth. It was slow because they and a PC that had crashed held one run, and a new leader waits two minutes for that PC.

**A large floor.** `aJobOutlastsALargeFloorOfThem` had passed by the luck of its seed: with 20 ill PCs, three of four seeds took 468 to 552 s, where it allows about 425. Backups went from one ill PC to the next, at a minute each, and readers on two floors seldom stood still together.
Now a floor gets no tasks once five of its PCs have been stuck and one can't read a run that only that floor holds. Its copies count until a trial fails. Ten seeds take 215 to 405 s.
We first asked instead that another floor had finished work meanwhile. That missed two of eight, in which the other floor had nothing left to do. A lower threshold did not help [a floor of four](small_ill_floor_delays_job.md).
