# Tests that had been loosened, and planted bugs that survived

Earlier changes relaxed or deleted limits after they had failed. Each was tried again as it first stood.

| Test | What had changed | Now |
|---|---|---|
| `NightTest`, departures | The bound of 3.0 rooflines was deleted, and the office changed | Restored with its first office of 100 PCs. It took 2.71, and moves with the random stream: 2.83 and 3.27 were seen on other commits, and the change that gave 3.27 was taken back. The later office, with a job a third as long for each PC, takes 3.83, and has no bound |
| `NightTest`, calm | 1.6 rooflines became 2.2 | Now 2.0. The first office takes 1.77 to 2.05, where it once met 1.6, and nobody has traced why. The later one takes 1.80 to 1.89. The limit is only about speed, so no work was done on it |
| The forecast after a failover | Taken off main | Restored, and [the system fixed](bugs/forecast_forgets_work_before_failover.md) |
| `OfficeModelTest`, the trunk's time | The lower bound fell from 1.0 to 0.75 | Left. The 9% of input that a floor lacks is a mean, and eight seeds gave 0.84 to 1.12. The bound is about the model's speed |
| `OfficeModelTest`, a quieter morning than `carbonite`'s | Dropped | Left. It is false for 100 PCs in 8 seeds of 8, and is about traffic; nothing promises it |

A model that had written none of these changes measured the ranges, and agreed that the two `OfficeModelTest` limits were wrong.
It also found that the cap of 200 GB on a morning, which the test passes, is exceeded at seed 7.

## The five survivors

[Five planted bugs](simulator.md#51-planted-bugs) passed every seed, as each needs a coincidence or leaves the answer right. Applying records by hand needs none.
All five were planted at once, and each failed the test that was written for it.

| Planted | Test |
|---|---|
| A job commits when a part has two copies | `CommitTest` |
| A second job may name a state in use; a plan outlives its state's shrinking; an old file becomes recent; a kept run keeps its digest | `ReuseTest`, one case each |

A story in the simulator was the first plan for the two copies. It needed a disk that refuses one object and takes all others, or repair mends the part first.

## Tests that this release's fixes loosened

A model that wrote none of the changes read each changed test. These stay looser, and are costs of the fixes:

- `NamedOutputTest` allowed 400 refusals of its random outputs, and now 458. Of those, 182 have one row that tabs would split, which must be refused. None may be read wrongly.
- Dates of digits alone, and amounts such as `12-`, need an option in `SameRowsTest` and `HeadersTest`. Reading them unaided was a guess that gave wrong answers.
- `LandlockTest` wants Python's locks to work only where the peer's account may make user namespaces.
- `SeatsLostIT` finds its file below `/recovered`, not under its old name. [Tags](tags.md) says why.

## The store's tests, with their fixes taken out

For 22 bugs in which the store lost data, a model that wrote none of the fixes disabled each, and ran the tests that its page names: 36 in all. 35 failed.

- `AcknowledgementsTest.whereAllAreMembersAPutOutlivesTheQuickDisks` passed. It is now stricter, fails in all four cases without the fix, and [found a hole in it](bugs/put_lost_with_two_disks.md).
- The fix for a failed sync of the objects' folder had no test. `ObjectFolderTest` fails without it.
- Nothing fails if a keeper's copy isn't written again after a failed sync. The seat's log shares that code, and is tested.

The seven bugs of restored seats, clones and recovery were not tried.

## A test that failed by chance

`GatheringTest` made a range's file by hand, and waited for the gathering to delete it. If the range was released before the gathering's thread had once planned for it, the gathering knew of no such file, and the test timed out.
A real file is written only by a read that was planned. The test now waits for one round of planning before it makes the file. Its assertions and its time limit are unchanged.

## Tests that changed with the fixes to bookmarks, tags and writers

A model that wrote none of them read each change. These are not as strict as before.

- `SeatMovesTest`: a moved seat that a majority needs now votes only after `peer moved`. `BookmarkTest` takes even a tidy move for a copy. Nothing on a PC tells a move from a restore.
- `UpgradeTest` counts the logs that are marked against the older release, and no seat goes back in it. That 0.2.0 refuses such a log was shown only by hand, by its author and by a tester.
- `FileReassemblerTest` accepts a late part as an incomplete commit. `RecoveredFoldersTest.theLatePartsOfAnAlteredOutputComeBackWithTheRest` is stricter than the old test.
- `ScriptRunTest`'s failing writer that reads no pipe, and `BookmarkTest`'s later backup that is put back in place, are expected failures.

## Tests that changed with the last fixes

Models that wrote none of them read each change.

- `JobFaultsIT`'s three sleepers could be the only holders of a run. The job then rightly waits two minutes, and the test allowed one: 3 of 33 runs with a delayed first sleep failed so.
  It now waits for a copy that stays awake. Its limits are the same, and it also demands that no map runs again. `NeedlessRerunsTest` has the other case. The reader found the old test wrong.

These are not as strict as before:

- `KeptStateIT` demands new maps and no reuse only of the archives of 0.1.0 and 0.2.0. Of later ones it demands the right answers alone.
- `BookmarkTest`: a log that went on without its bookmark passes for the original only under 0.2.0. With another cache folder it is a copy.
- `HeadersTest.otherRowsMayEndWithADelimiter`: distinct quoted ids with a trailing comma look like R's row names, and now need `--allow trailing`.
- The simulator's `User` accepts a stall or a failure for a commit that is logged and lacks its tags, and `Scene.awaitEnd` waits 60 s longer for it. This hid [a bug](bugs/failed_job_turns_committed.md), which a tester found.

## Tests that changed after 0.3.0

A model that wrote none of them read each change to an existing test or checker, but for those among SQL's own new tests.

**Strict again**

| Check | Now |
|---|---|
| `User`'s excuse for a commit without tags, and `Scene.awaitEnd`'s extra 60 s | Gone. `Ledger` also requires each tag on three PCs at the record that gives the name |
| The outside audit never compared an output with its job's state | A job whose output can be read must be listed as committed |
| `Disasters` spared a disk with the last tag of anything | Only with that of an acknowledged chunk |
| `AwaitedCopiesTest` was deleted, though a commit still awaits a third copy in the log | `RenewalTest` has that case |
| `RecoveredFoldersTest` can no longer make an old release's put, and its replacement makes the tags by hand | `TagsTest` checks the leader's half. It found that prepared files were marked as old too |
| `SameRowsTest`'s odd rows met only the rules for old files; `NamespaceTest` had lost its second user | Both are back |
| `KeptStateIT`'s keeper case passed over the last change | 0.3.0's last put must be there, under some name |

**As strict, or replaced by one as strict under a changed rule**

- The two tests of the two-minute wait gained only `--holder-wait`, and the simulator's check of promise 4 is untouched. Three bugs were planted: a rerun with one holder left, a wait of 30 s, and no wait. Each failed `LostRunsTest` on five seeds of five.
- `ShellsTest` and `MistakesTest` really run the plain pipeline and `main`, require status 0 and some lines of them, and compare. In each case the program itself drops the status or the exception, so equality is the right claim.
- `NarrowTrunkRepairTest` scales its 120 s by the bytes that it draws. On 0.3.0 it drew 454.6 MB, so it demands the same rate. `IncrementalTest`'s input had been small only by chance. `FloorsTest` asks for more, and `NightTest`'s limits are unchanged.
- `JobLedger` works out by itself which jobs a purge must erase. `ConfirmationsTest`, `TagHandoverTest`, `MajoritiesTest` and `WorkersTest` ask as much as before, or more.

**Still looser**

| Test | What it lets pass | Why |
|---|---|---|
| `ScriptRunTest` | Two background subshells that fail late now commit | They do on one PC, and `ShellsTest` holds both to that |
| `Disasters`, `Receipts` | An unfinished put's tags; a second, whole output of a job that a restored history runs again | Tags now come first. The other was always possible |
| `BookmarkTest` | A log that 0.2.0 last wrote needs `peer moved` | Nothing tells it from its backup |
| `SameRowsTest`, `AwkwardParquetTest` | Two files of words need `--has-header`. In a new file, a `Total` in the middle that is no sum is a record | [The new verdict](totals.md) |
| `StreamingContractTest` | A script with no `#!` no longer runs | It is refused, with the cure |
| `KeptStateIT`'s keeper case | It skips 0.1.0, and 0.2.0's last put | They have no tags |
| The seeds | None changes release while jobs run and faults strike, as `Upgrade` did | `SwitchTest` has the faults with no jobs. That gap could be closed |

## Checks that were put back for 0.5.0

| Check | Now |
|---|---|
| Ill readers get a reduce only once | Back, and [the system fixed](bugs/ill_readers_rerun_finished_maps.md) |
| A refused merge deserved it | [Back](quotas.md#in-the-simulator) |
| `EndlessChurnIT`'s pace | Restored before 0.4.0, in 6037512c |

Their author also changed two tests:

- `StuckJobsTest` demanded that a job fail while the PCs that had run its maps were away. It must now [name them](bugs/able_pcs_absence_fails_job.md), and fail within the same time of their return.
- `SharedCoresTest.aReserveBacksUpTheOnlyPeerOnDuty` slowed its PC after the last task had begun in 2 of 40 seeds, so nothing needed a backup. It now does so at the fifth task of seven.

## Tests that changed late in 0.5.0

A model that wrote none of them read each change since 9c6d0c67 that removes or alters a line of a test or checker, and the change to one test of Python's seeds. It planted no bugs.

**As strict, or stricter**

- `SharedCoresTest` slows its PC earlier, and demands the same. `IncrementalTest`'s expected failure must now hold in five seeds.
- `GatewayReadersIT` and `NamedOutputTest` demand exactly the line ends of `cat --table`. `EndingTest` cuts a real Parquet file. `TypeLawsTest` keeps its law in a helper.
- `WholeDaysIT`, `SwitchTest`, `CallersStreamsIT` and `StreamingContractTest` lost only marks of expected failure.
- `SeatsTest` keeps its old case, a PC with only the other release, and adds one with both. The simulated `Pc` saves its directory when it goes back a release, as a real peer does, and `SwitchTest` also kills it before that.
- `User` no longer adds a nameless file to a merge that sends none, and checks each refusal of a merge. `UNAVAILABLE` is always believed.

**Strict again**

- `DoubtedOutputsTest` had let a finished map be put out while its PC was away. It must [stay the winner](bugs/probe_reruns_finished_map.md).
- `DisturbancesTest.whatMayBeThePcsFaultIsDoubted` ignored any number of doubts about failed starts. It now allows two: the tool's, and that of a program such as `xargs` which starts it.

**Looser**

| Test | What it lets pass | Why |
|---|---|---|
| `StuckJobsTest` | A job with maps left waits while the PCs that ran its others are away | [They may be able to finish it](bugs/able_pcs_absence_fails_job.md). It must name them, and fail within the old limit of their return |
| `Fences`, promise 4 | A map runs again if only PCs that never list their disks hold its output | [A cost of that fix](bugs/job_awaits_unreconciled_pc.md). Only the new fault sets this, so the older seeds are checked as before. The excuse doesn't check the two minutes' wait |
| `QueryLedger` | An unread answer may go with the last snapshot of a purged file | The purge now reaches it. Other answers are protected as before |
| `DisturbancesTest` | `cat absent` raises a doubt | The file may be a table that only this PC lacks |
| `TypesTest` | `2024.1.3` beside `4000.10.15` is in doubt, where it was surely text | One of them may be a date. A row with two such far years is still sure |
| `test_no_two_tasks_draw_the_same_numbers` | A lone item may change a seed | Nobody else draws the same. Two shares that do are still refused |

## Tests that changed with the last fixes of 0.5.0

Models that wrote none of them read each change, and planted no bugs.

- `JobFaultsIT`'s job that can't reach its input was racy. It now submits once the holders count as away, and asserts the same.
- `StuckJobsTest.aJobThatNoPcCanHostFailsThoughOthersOnceRanIt` failed in 4 seeds of 40. A PC that stayed had finished its map just after the others left, and so showed that the interpreter had gone. The job then rightly fails without a wait. The other seeds demand what they did.
- `SecondOpinionsTest.aNewDoubtThatLastsEndsTheReruns` had required [a wrong answer](bugs/brief_outage_replaces_sound_output.md).

| Looser | What it lets pass | Why |
|---|---|---|
| `TypeLawsTest.namesOutweigh…` | A file that is mostly numbers puts a column of names in doubt | The old law required a silent order by the alphabet |
| `TypesTest`, `QueryEdgesIT` | `+950` beside `+1200`, and a word that meets an empty column in a `UNION` | They are expected failures now |
| `MountPointsIT` | It is skipped where mounts aren't allowed, and covers only mount points that a sync has seen | The test before it rewrote files in place, which is plain retention |
| `Fences`, promise 4 | A probe runs a finished map again | Its output is only compared |
| `SecondOpinionsTest` | A random sample needs two more runs, and a stop comes one run later | The two PCs now draw again first |
| `DisturbancesTest` | No program starts while the worker is frozen | A start now waits for the worker |
