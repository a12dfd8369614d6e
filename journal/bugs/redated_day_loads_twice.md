# A day that was given another date counted twice

**Found by** a model, as a tester.

**How it showed.** After `mv 2027-01-21 2027-01-12`, the same file was loaded again.

**Cause.** Equal bytes were looked for only within one day.

**Fix.** `Forerunners.requireNoTwin` looks across days, for files with rows. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aDayThatIsGivenAnotherDateIsNotLoadedAgain`.

**Cost.** The first time that a day repeats an archived one byte for byte, it needs `--keep-both`.
