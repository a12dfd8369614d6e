# Quotes in a tab-separated output were taken for CSV's

**Found by** a model, as tester of input files.

**How it showed.** `"the"` and `the` came back as one word. `"end` made the output unreadable, and `--quotes none` had no effect.

**Cause.** An output had options of its own, so all of the reader's were dropped.

**Fix.** If only one rule for quotes fits all the lines, it is stored. If both fit, a quoted field is refused until the reader gives `--quotes`, which now applies. See [reading a job's output](../named-output.md).

**Test.** `NamedOutputTest`, and `TablesIT.anOutputsQuotesCanBeReadAsText`.

**Cost.** R's quoted, tab-separated output needs `--quotes doubled`.
