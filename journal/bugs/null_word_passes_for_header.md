# A null word passed for a header

**Found by** a model, as tester of tables. With `--null .`, the first record `fire,.` was taken for the header. One such value in the first rows also turned off its column's checks of units and footnotes.

**Cause.** Those checks knew only the usual words, such as `NA`.

**Fix.** `Header` gives them rows with each null word respelled as `NA`. Emptying the values was rejected: the checks count filled cells, so a record would look like a note. A null word that is a figure stays one, since it still shows a column of figures.

**Test.** `TypeLawsTest.aFileIsJudgedAlikeWhateverItsWordForNull`.

**Cost.** None known.
