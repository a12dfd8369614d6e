# One gap held back a whole tree in an upgraded office

**Found by** a model, as tester of [the naming of gaps](recovery_names_wrong_folder.md), on real processes. That fix caused it.

**How it showed.** 0.2.0 put `/claims/jan`, which made `/claims`. One file of it was away at a recovery, and every other put in `/claims` waited for `--incomplete`.

**Cause.** Before feature level 2, a put's top folder and the parents that it made look alike. The highest of them was both named as having the gap and held back.

**Fix.** For such a put the two are parted. `/claims` is still named, since the missing file could be anywhere below it. Only the folder that has all the files that were found is held back.

**Test.** `RecoveredFoldersTest.aGapInAPutFromBeforeAnUpgradeHoldsBackNoOtherPut`.

**Cost.** If the old put really was of `/claims`, other puts in that folder come back before it. The report names the folder, and no put comes back in part.

**Wrong guess.** That one folder had to serve for both, so that either choice was wrong.
