# A job that only filtered rows changed them

**Found by** a model, as tester.

**How it showed.** 24,766 of 866,449 rows came back with `␊` for their line breaks.

**Cause.** A script gets that sign, and nothing turned it back.

**Fix.** A map reports that it gave the sign, or read lines that have it, and the output's manifests say so. They also say whether it stood for LF, CRLF or CR, and every reader of their fields gets that.

**Test.** `TablesIT.rowsThatAreOnlyCopiedKeepTheirLineBreaks`, `TablesIT.copiedLineBreaksKeepTheirSpelling`

**Cost.** Such an output is read as text, not straight from its tables. A job that met several spellings gave LF for all, which was [a bug of its own](mixed_line_breaks_became_lf.md). A real `␊` becomes a line break in a job that also met some.

**On the way.** Turning it back as the part is written would need the delimiter, which is known only once every task has ended, and a row would no longer be a line.
A second sign, `␍`, would keep mixed spellings too. But a script that splits at `␊`, as the manual allows, would then find `␍` in its words, and only in files saved on Windows.
