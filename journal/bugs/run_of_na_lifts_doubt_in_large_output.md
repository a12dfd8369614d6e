# A run of NA lifted the doubt in a large output

**Found by** a model, as tester of the documents' promises.

**How it showed.** Amounts such as `4,100` were compared as text if a whole split had only `NA`.

**Cause.** The splits' kinds of text differed, and the mixture had no doubt.

**Fix.** Facts join by union. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`
