# A comma in a combiner's value ended its key

**Found by** a model, as tester of the day's fixes. A combiner was fed with commas and wrote `key TAB sum,count`. The sum
became part of the key, and the job committed wrong totals.

**Cause.** [An earlier fix](combiner_scatters_one_key.md) tried the fed separator first, wherever in the line it was.

**Fix.** The form that gives the shorter key counts. That alone would cut `Smith, J TAB 1` where the reducer writes
commas, so a map whose keys hold the reducer's separator still tries the fed form first.

**Test.** `HadoopCompatibilityTest.aCombinersValueMayHoldTheSeparatorThatItWasFedWith`, which failed on the old code.

**Cost.** With a combiner and two separators, each key is searched once more. If keys hold the reducer's separator and
values the fed one, a combiner must write in the form that it read.
