# A stored sum was no longer a whole number

**Found by** a model, as tester of a new user's first month.

**How it showed.** The median of stored sums lost its half, and `//` kept a fraction.

**Cause.** No stored column is a `HUGEINT`, so a sum became a `DECIMAL(38,0)`, whose median keeps its scale. The unsigned types changed too.

**Fix.** `StoredColumns` notes the original type, `TypeOrigins` joins the files' notes, and the planner's stand-in casts back.

**Test.** `QueryTypesIT.aStoredSumOfWholeNumbersStaysWhole` and `aStoredAnswerHasItsOwnTypes`.

**Cost.** A cast for each value. `describe` and Parquet exports still show the stored type, and outputs of 0.4.0 have no note.

**What failed, or was passed over.** Five more stored types would have touched every reader and writer.
