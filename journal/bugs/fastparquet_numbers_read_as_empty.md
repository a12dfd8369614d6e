# fastparquet's numbers were read as nulls

**Found by** a model, as tester of other systems' reported bugs.

**How it showed.** A file saved with `has_nulls="infer"` gave four rows of empty values, with exit status 0.

**Cause.** fastparquet writes a column's repetition as a Thrift boolean. The library skips that, takes the column for optional, and reads its first value as the length of its levels.

**Fix.** A column that has no repetition is refused, with the option that saves it readably.

**Test.** `AwkwardParquetTest.aRequiredColumnOfFastparquetsIsRead`

**Cost.** Such a file is refused where pyarrow reads it.

**On the way.** Taking the column for required would match pyarrow, but the skipped boolean may have been true, and the library doesn't keep it.
