# Padded dates escaped the refusal of two readings

**Found by** a model, as tester of tables.

**How it showed.** ` 31/01/2023`, `9/30/2023, 1:45:00 PM` and `25JAN45` were compared as text.

**Cause.** Doubt had a regular expression of its own, which knew fewer spellings than the date parser.

**Fix.** The expression is gone. `Dates.mayBeDate` cuts the time off as readers do, and tries real patterns. See [the design](../column-facts.md).

**Test.** `MixedColumnsIT`, `TypesTest`, `TypeLawsTest`
