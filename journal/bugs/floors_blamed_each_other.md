# Two floors blamed each other for ten minutes

**Found by** `CutOffFloorTest`, when another change had shifted its seeds.

**How it showed.** One floor answered the leader and passed no data. The job took 753 simulated seconds; in 39 other seeds it took 62 to 198.

**Cause.** Readers on each floor missed runs that only the other floor held, and every trial copy failed. A failed trial counted only if another
succeeded, or if both floors missed the same run. So the job waited for the last resort, which comes after ten minutes.

**Fix.** Once trials have failed for readers on two floors, waiting can tell no more. `ControlledTrials` then makes the last resort's choice at once: it believes the floor that last finished a task.
Forty seeds now take 64 to 188 s. With floors of three, where no trial can succeed, they take 78 to 218 s.

**Test.** `CutOffFloorTest.floorsThatBlameEachOtherDoNotWaitForTheLastResort`.

**Cost.** None seen: in 40 seeds with three ill readers on two floors, no map ran again needlessly.
