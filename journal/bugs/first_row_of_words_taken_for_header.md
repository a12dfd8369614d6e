# A first row of words is taken for a header

**Open**, though narrower. **Found by** a model, on reading the manual's limits.

**How it shows.** Under `--csv` with no column named, a file that has no header and no figures loses its first row, with exit status 0.

**Cause.** `al,bath` above `bo,york` and `pet,home` above `cat,flat` differ only in what the words mean. Whatever judges by form gives both one verdict, so it
loses a row of the first or refuses the second, which is an ordinary file.

| Option | Outcome |
|---|---|
| Refuse every table of words until `--has-header` or `--columns` is given | Ends the bug, and stops every such job that works today |
| Pass only names that differ from their values in case or length | Refuses `name,city` above `alice,london`, and still loses `Mary Ann` above `Bo` |
| Pass only known names of columns | Refuses other languages and trades, and still loses a row that starts with `Company` |
| Give the row to the script as data | A header is then counted as a record |
| **Refuse a first value of a kind that no column is named by** | Built: mail addresses, links, UUIDs and digests, above more of their kind. Figures, numbered codes and values that recur were refused already |

The first four were judged on paper. R's own data sets were tried as a sample, but their 12 tables with text are all told right already.

**Test.** `HeadersTest.aFirstRowOfDataIsRefused` for the new kinds, and `aFirstRowThatNothingShowsToBeAHeaderIsRefused`, which is expected to fail.
