# sync stored a file that ended inside quotes

**Found by** a model, as tester of clients and connectors.

**How it showed.** The cut fell at a line break within a field. The day was replaced, and every query then failed.

**Cause.** Any last line break passed for the end of a row, though the judge had found the quote open.

**Fix.** The judge's finding holds the day back. So does any damage to a packed file, where only a short end did. See [How a file ends](../endings.md).

**Test.** `CutExportsIT.aFileThatEndsAtALineBreakInsideQuotes`, `EndingTest`.

**Cost.** A file with a stray opening quote needs `--quotes none` or `--unended`.
