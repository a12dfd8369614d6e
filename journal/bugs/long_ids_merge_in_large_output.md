# Long ids merged in a large output

**Found by** a model, as tester of the documents' promises.

**How it showed.** A run of `nan` that filled whole splits made the other splits' ids DOUBLE.

**Cause.** Splits had a third join, which fell back to DOUBLE just where that loses digits.

**Fix.** Splits use the one join. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`
