# A folder comes back with gaps, and nothing says so (open)

**Found by** a model, as tester of the [tags](../tags.md), on real processes.

**How it showed.** An output with a note added came back with 9 of 16 parts and `_SUCCESS`. A folder that was put came back with 6 of 12 files.

**Cause.** Only an unaltered output's tags have its size, so other files are judged one by one.

**Fix.** None yet: there was no time.

**Test.** `SalvageTest.anAlteredOutputComesBackWholeOrNotAtAll`, expected to fail.
