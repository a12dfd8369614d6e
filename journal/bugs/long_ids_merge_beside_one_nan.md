# Long ids merged beside one nan

**Found by** a model, as a tester from the outside.

**How it showed.** A thousand ids of 18 digits counted as a few.

**Cause.** Within a file the widest type won, without the check for lost digits that files had between them.

**Fix.** One join serves both. A whole number of over 15 digits never becomes a DOUBLE; the column is doubtful text. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`
