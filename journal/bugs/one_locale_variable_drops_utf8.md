# One locale variable took UTF-8 away

**Found by** a model, as tester of scripts.

**How it showed.** With `--cmdenv LC_COLLATE=C`, `grep '[[:alpha:]]'` dropped accented names.

**Cause.** `LC_ALL` made way for the job's variable, and `LANG` was unset.

**Fix.** `LANG` is `C.UTF-8` too.

**Test.** `DisturbancesTest.oneCategoryOfTheLocaleLeavesTheOthers`.

**Cost.** None.
