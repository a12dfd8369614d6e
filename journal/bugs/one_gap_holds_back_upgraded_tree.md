# One gap holds back a whole tree in an upgraded office (open)

**Found by** a model, as tester of [the naming of gaps](recovery_names_wrong_folder.md), on real processes. That fix caused it.

**How it showed.** 0.2.0 put `/claims/jan`, which made `/claims`. One file of it was away at a recovery, and every other put in `/claims` waited for `--incomplete`.

**Cause.** Before feature level 2, a put's top folder and the parents that it made look alike.

**Why it is open.** The catalogue is the same as if `/claims` had been put with `jan` in it, and then a missing file could be anywhere below `/claims`. Guessing the other way shows a folder with a gap that is not named, which is worse. Nothing is lost.

**Test.** `RecoveredFoldersTest.aGapInAPutFromBeforeAnUpgradeHoldsBackNoOtherPut`, expected to fail.
