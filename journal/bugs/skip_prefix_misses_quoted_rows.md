# `--skip-prefix` missed rows in quotes

**Found by** a model, as tester of input files.

**How it showed.** With `"Total",550` last, 550 paid was committed as 1100.

**Cause.** The prefix was compared with the row as written.

**Fix.** It is also compared behind an opening quote and spaces. A mark such as `#` behind a quote is refused, since a writer may quote `#1` to show that it is no comment.

**Test.** `MisleadingTextTest.aPrefixIsFoundInsideQuotes`, and `SameRowsTest.theOptionThatARefusalNamesSettlesIt`.

**Cost.** That refusal.
