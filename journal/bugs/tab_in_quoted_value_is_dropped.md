# A file that was named like a part lost a tab inside quotes

**Found by** a model, as tester of the fixes to reading CSV.

**How it showed.** `a,"x<TAB><LF>y"`, put as `part-00000-c000.csv` with `--columns`, lost its tab.

**Cause.** The fix for [older outputs](older_output_guessed_part_by_part.md) knew them by name, and dropped every tab before a line break.

**Fix.** Last tabs are dropped only if one of the first rows ends with one, and a file with any option but `--columns` is no older output.

**Test.** `NamedOutputTest.aFileThatIsOnlyNamedLikeAPartKeepsATabInItsQuotes`.

**Cost.** An older part whose tabs begin after its first 64 rows keeps them.
