# A file of names hid its decimals

**Found by** a model, as fixer, with a seeded test. If other files' whole numbers outweighed a file of names, the column was in doubt, but could be grouped though that file had `12.5`. In one file the same rows could not.

**Cause.** A file of free text kept no traits of its numbers, so that such files would share their lists of columns.

**Fix.** A file and its splits keep all traits, and only a whole table drops them (`Widening.weighed`). Past the 500th column, which has no stored weight, a file still decides alone.

**Test.** `TypeLawsTest.decimalsAmongNamesCountOnceNumbersOutweighThose`, and `namesOutweighNumbersOfOtherFilesAsTheyDoTheirOwn`.

**Cost.** Files whose notes hold different kinds of number no longer share one list of columns on the seats. This wasn't measured.
