# --date-columns voided --first-year

**Found by** a model, as tester of tables.

**How it showed.** A birth on `15-Jan-25` in another column was read as 2025.

**Cause.** Those columns' dates were read with no options at all.

**Fix.** They lose only the format. See [the design](../column-facts.md).

**Test.** `OptionsAppliedIT`, `TypesTest`
