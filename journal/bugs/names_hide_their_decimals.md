# A file of names hides its decimals

**Found by** a model, as fixer, with a seeded test. If other files' whole numbers outweigh a file of names, the column is in doubt, but may be grouped though that file has `12.5`. In one file the same rows may not.

**Cause.** A file of free text keeps no traits of its numbers, so that such files share their lists of columns.

**Open.** No fix was tried. Keeping the traits, and dropping them only for a whole table, should cure it.

**Test.** `TypeLawsTest.decimalsAmongNamesCountOnceNumbersOutweighThose`.
