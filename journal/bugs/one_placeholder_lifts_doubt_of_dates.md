# One placeholder lifted the refusal of doubtful dates

**Found by** a model, as tester of tables.

**How it showed.** With one `00/00/0000` or `#N/A`, day-first dates and decimal commas were compared as text, with or without their options.

**Cause.** Two kinds of text made a third, which had no doubt.

**Fix.** Facts join by union, so a bad value removes none. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`
