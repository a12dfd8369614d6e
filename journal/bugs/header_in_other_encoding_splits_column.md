# A name in another encoding made a second column

**Found by** a model, as tester of tables. A folder's sum of `Prämie` left out the file that was in windows-1252.

**Cause.** The name was decoded with a replacement character, and only values were checked.

**Fix.** A file whose header isn't UTF-8 is no table, and the message names `--encoding`. Jobs that name other columns read it as before.

**Test.** `HeadersAndTotalsIT`.

**Cost.** Such a file needs `--encoding` even for a query of its other columns.
