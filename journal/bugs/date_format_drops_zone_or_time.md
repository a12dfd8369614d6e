# A date format dropped the zone or the time

**Found by** a model, as tester of tables.

**How it showed.** 13:45 in Berlin equalled 13:45 in New York, and `hh.mm.ss` gave no time at all.

**Cause.** `DatePattern` asked only for an offset and a resolved time, and took their absence for none written.

**Fix.** A region gives its offset. An abbreviation, or the hour that autumn has twice, stays as written and is in doubt. A time that doesn't resolve is refused for scripts, and in doubt for queries. The pattern itself isn't refused, since `dd/MM/yyyy hh:mm` is common and loses nothing. See [the design](../column-facts.md).

**Test.** `GuessedTypesIT`, `TypesTest`
