# Tests that had been loosened, and planted bugs that survived

Earlier changes relaxed or deleted limits after they had failed. Each was tried again as it first stood.

| Test | What had changed | Now |
|---|---|---|
| `NightTest`, departures | The bound of 3.0 rooflines was deleted, and the office changed | Restored with its first office of 100 PCs. It takes 2.71. The later office, with a job a third as long for each PC, takes 3.83, and has no bound |
| `NightTest`, calm | 1.6 rooflines became 2.2 | Not restored. The first office takes 1.77, and the later one 1.81. The limit is only about speed, so no work was done on it |
| The forecast after a failover | Taken off main | Restored, and [the system fixed](bugs/forecast_forgets_work_before_failover.md) |
| `OfficeModelTest`, the trunk's time | The lower bound fell from 1.0 to 0.75 | Left. The 9% of input that a floor lacks is a mean, and a draw can fall below it. The bound is about the model's speed |
| `OfficeModelTest`, a quieter morning than `carbonite`'s | Dropped | Left. It is false for 100 PCs, and is about traffic; nothing promises it |

## The five survivors

[Five planted bugs](simulator.md#51-planted-bugs) passed every seed, as each needs a coincidence or leaves the answer right. Applying records by hand needs none.
All five were planted at once, and each failed the test that was written for it.

| Planted | Test |
|---|---|
| A job commits when a part has two copies | `CommitTest` |
| A second job may name a state in use; a plan outlives its state's shrinking; an old file becomes recent; a kept run keeps its digest | `ReuseTest`, one case each |

A story in the simulator was the first plan for the two copies. It needed a disk that refuses one object and takes all others, or repair mends the part first.
