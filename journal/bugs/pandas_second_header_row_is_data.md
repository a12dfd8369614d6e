# The years in pandas's second row of header were read as amounts

**Found by** a model, as tester of clients and connectors.

**How it showed.** A pivot table of two values has three rows of header. Under `--csv` the second and third reached the mapper.

**Cause.** Only a row of words was looked for under the header.

**Fix.** A header is refused if its first name is empty, another is repeated, and one of the next rows fills just the columns that have no name, as pandas's row of index names does.

**Test.** `SameRowsTest.theLevelsOfPandassColumnsAreNoData`.

**Cost.** Data of that shape needs `--allow lookalikes`. A table in which no name of the top level repeats is byte for byte one with a missing value, and is read so.
