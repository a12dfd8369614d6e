# Versions and accounts became dates

**Found by** a model, as tester of tables.

**How it showed.** `2024.1.3` and `4000.10.2` were printed as dates.

**Cause.** The judge used spellings meant for columns that are known to be dates.

**Fix.** It guesses a date with points only from two digits each for month and day, and a year-first date that isn't ISO only in a likely year. See [the design](../column-facts.md).

**Test.** `GuessedTypesIT`, `TypesTest`

**Cost and limits.** Real dates such as `2024.1.3` need `--date-format` or `--types`.
