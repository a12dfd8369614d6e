# sync stored a cut row inside a sound gzip file

**Found by** a model, as tester of clients and connectors.

**How it showed.** When the export in a pipe to `gzip` died in mid-row, `gzip` closed its file properly. `sync` replaced the day, and queries read the cut amount.

**Cause.** The last row was looked at only in files whose raw bytes were text.

**Fix.** The judge reports the end of the unpacked, decoded text. That covers UTF-16 too, which had the same gap. See [How a file ends](../endings.md).

**Test.** `CutExportsIT.textThatIsCutInsideASoundGzipFile`, `EndingTest`.

**Cost.** A packed table whose last row has no line break may now need `--unended`.
