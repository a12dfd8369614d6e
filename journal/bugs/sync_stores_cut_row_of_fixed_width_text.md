# sync stored a cut row of fixed-width text

**Found by** a model, as tester of clients and connectors.

**How it showed.** A `.txt` file stopped within an amount, and the job summed it.

**Cause.** Text had rows only by its name, or if one delimiter split all of its last 16 kB alike.

**Fix.** It has rows if its last five lines agree in their delimiters, their width, or their number of words where each has a digit. See [How a file ends](../endings.md).

**Test.** `CutExportsIT.fixedWidthTextWithAShortLastLine`, `EndingTest`.

**Cost.** A short last line under such rows needs a line break or `--unended`.
