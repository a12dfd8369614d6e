# Two stray quotes in a comma file swallowed the rows between them

**Found by** a model, on reading the manual's stated limits.

**How it showed.** With ditto marks in two notes, the rows from the first to the second were read as one.

**Cause.** That is valid RFC 4180, so the check for quotes around whole rows left commas out.

**Fix.** It now covers commas, with a stricter test: each line must have just a row's fields, and figures wherever the first rows have them. `--quotes none` or `--quotes doubled` settles it.

**Test.** `SameRowsTest.anOddRowIsJudgedAlikeWhereverItIs`, which also has an address that must pass.

**Cost.** A note that quotes whole rows needs `--quotes doubled`. A stored table with a field of several lines and a row's commas is read as text; generated claims have none.

**On the way.** Counting commas alone, as for other delimiters, would refuse every file with a long note. A file with no column of figures has nothing to judge by, and RFC 4180 decides.
