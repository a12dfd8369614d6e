# A file with no header was split at its decimal commas

**Found by** a model, as tester of input files.

**How it showed.** `P0;12,50` under two columns summed to 2525.00, for 13328.25.

**Cause.** The first delimiter that fitted won, and the comma came before the semicolon.

**Fix.** A comma that is the decimal mark, or has a space after it, gives way. If two delimiters still fit, the file is refused until `--delimiter` says which. So it is if the first rows show none.

**Test.** `MisleadingTextTest.aDecimalCommaIsNotTakenForTheDelimiter`, and `SameRowsTest.theOptionThatARefusalNamesSettlesIt`.

**Cost.** Those refusals.
