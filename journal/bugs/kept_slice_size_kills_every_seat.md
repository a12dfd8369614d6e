# A kept state's slice size killed every seat

**Found by** a model, as tester of unattended nights.

**How it showed.** `--maps 400 --incremental` ran on five rows, and then on 600 MB. Every seat ran out of memory, and again at each start.

**Cause.** The state's slices of one byte were applied to the new input. Nothing counted splits.

**Fix.** `ReusePlanner` drops a state whose slices would give over 1,000 splits, and eight times as many as a new plan. The final plan's splits are counted in a `long` and weighed: see [weighing requests](../weighing-requests.md).

**Test.** `AdmissionTest.aStateIsNotReusedOnceItsSlicesWouldCutTheInputToShreds`.

**Cost.** One full run each time that the input of such a job has grown eightfold. Slices of 4 MB or more are never outgrown.
