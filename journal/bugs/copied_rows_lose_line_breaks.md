# A job that only filtered rows changed them

**Found by** a model, as tester.

**How it showed.** 24,766 of 866,449 rows came back with `␊` for their line breaks.

**Cause.** A script gets that sign, and nothing turned it back.

**Fix.** A map reports that it gave the sign, or read lines that have it, and the output's manifests say so. Every reader of their fields gets LF.

**Test.** `TablesIT.rowsThatAreOnlyCopiedKeepTheirLineBreaks`

**Cost.** Such an output is read as text, not straight from its tables. CRLF in a field comes back as LF, and so does a real `␊` in a job that also met line breaks.

**On the way.** Turning it back as the part is written would need the delimiter, which is known only once every task has ended, and a row would no longer be a line.
