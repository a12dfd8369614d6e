# Rows of punctuation were dropped at the top of a part

**Found by** a model, as tester of input files.

**How it showed.** A list of tokens lost `,` and `;`.

**Cause.** The search for a header skipped rows made of any delimiter, even where the columns were declared.

**Fix.** An output has no such search. With `--columns`, those rows are judged like later ones.

**Test.** `TablesIT.aFirstRowOfPunctuationIsData`, and `SameRowsTest.theOrderOfRowsCanOnlyChangeWhetherTheyAreRefused`.

**Cost.** None.
