# A large double gave another whole number

**Found by** a model, as tester of input files.

**How it showed.** `getLong` of 2^60 gave 1152921504606847000.

**Cause.** The shortest digits that identify the double were padded with zeros, and then parsed as a whole number.

**Fix.** A whole float or double within the range of a long is spelled exactly, for scripts too.

**Test.** `AwkwardParquetTest.aLargeDoubleGivesTheWholeNumberThatItIs`

**Cost.** None.
