# Dollars, pounds and yen became one number

**Found by** a model, as a tester from the outside.

**How it showed.** $100, £100 and ¥100 were equal.

**Cause.** The judge used the getters' parser, which passes over any currency sign.

**Fix.** The sign is a fact of the column. Two signs make it doubtful text. See [the design](../column-facts.md).

**Test.** `GuessedTypesIT`, `TypesTest`, `TypeLawsTest`

**Cost and limits.** A Java job's getters still pass over the sign.
