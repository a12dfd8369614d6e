# A job waited for as long as a whole floor passed no data

**Found by** a model, while it wrote the test for [a related hang](stuck_work_gets_no_backup_across_trunk.md). Shown in the simulator only.

**How it showed.** Every PC of one floor answered the leader and moved no data. The job said that its transfers stood still, and the other floor stood idle.

**Cause.** The guess on record was the second of three.

1. A late attempt got its one backup within seconds, on its own floor. Both then stood still, and a task with two attempts gets no third.
2. A run counted as in reach while any holder was present, so a map whose three copies were on that floor never ran again.
3. A writer that wanted a copy on that floor was sent to each of its PCs in turn. A real one gives up after 16 and starts over.

**Fix.** `Standstills`: when two attempts at a task have stood still for a minute, the older makes way for a backup on another floor. If readers on two floors can't fetch a run, its holders'
copies stop counting. If a backup succeeds where two PCs of a floor were stuck and none has succeeded since, the job does without that floor for ten minutes, so its band moves.
`Placer` sends a writer that has failed with eight PCs of a floor to another.

**Tests.** `CutOffFloorTest` and `PlacementTest.aWriterThatKeepsFailingOnAFloorIsSentToAnother`.

**What each part gains**, in simulated seconds from the fault to the commit, with ten seeds of 8 PCs and four of 40:

| | 8 PCs | 40 PCs |
|---|---|---|
| Making way, and doubting holders | 225 to over 900 | 805 to over 900 |
| And doing without the floor | 165 to 315 | Over 900 |
| And the placer's rule | The same | 220 to 250 |

**Cost.** A finished map can run again although its holders are present. A file that is put meanwhile has its first three copies on one floor. Each job finds the fault out for itself, and so does a new leader.
Input that only such PCs hold is still waited for.
