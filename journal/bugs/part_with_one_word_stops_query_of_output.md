# A part with one word stopped queries of its output

**Found by** a model, testing as a user.

**How it showed.** If the key `unknown` had a part to itself, even `count(*)` was refused.

**Cause.** Words beside numbers were text within a file, but a conflict between files.

**Fix.** Text files never conflict. The column is in doubt, and can be grouped and matched. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`
