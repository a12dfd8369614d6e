# sync stored a copy that was filled up with zeros

**Found by** a model, as tester of clients and connectors.

**How it showed.** A copy had its full length, but stopped within an amount. Queries read that amount and passed over the rest.

**Cause.** `sync` removed zeros before it looked, for UTF-16's sake, and readers took them for padding.

**Fix.** Decoded text that ends in zeros is cut short. Readers of CSV refuse zeros straight after an unended row, so a `put` is covered too. See [How a file ends](../endings.md).

**Test.** `CutExportsIT.aCopyThatIsFilledUpWithZeros`, `MisleadingTextTest.aRowThatRunsIntoZerosIsRefused`.

**Cost.** A padded export needs `--unended`. One with no line break before its zeros was read by 0.4.0, and is now refused.
