# A code after a tab lost its zeros

**Found by** a model, as tester of tables.

**How it showed.** 00123, 0123 and 123 were one branch.

**Cause.** The judge looked for a zero after spaces, and the parser passed over any blank.

**Fix.** It looks after all that the parser passes over. See [the design](../column-facts.md).

**Test.** `GuessedTypesIT`, `TypesTest`, `TypeLawsTest`
