# A first row of words is taken for a header

**Fixed in 0.4.0** for files that are put from then on: see the end. **Found by** a model, on reading the manual's limits.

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
| **Look for its values in the whole file, not in 64 rows** | Built, as `UnprovenNames`, for values with a capital: `Al,Bath` is refused once `Bath` comes again. A name in lower case is left alone, since every dictionary under `word` has "word" in it |

The first four were judged on paper. R's own data sets were tried as a sample, but their 12 tables with text are all told right already.

**Left:** a job that names no column, over one file (several must agree in their first rows), with no figure in its first row and no capitalised value of it that recurs.
Take any such file, and put a fitting header above it, such as `pet,home`. The new file is of the same class, and is as ordinary as files get. So a rule that refuses the class refuses ordinary files.

**Cost.** Such a file with a capitalised name is read as text, not by column. One that has a column's name among that column's values needs `--has-header`.

**Test.** `HeadersTest.aFirstRowOfDataIsRefused`, `aFirstRowWhoseValueComesBackFarDownIsRefused`, `anOrdinaryNameMayComeBack`, and `aFirstRowThatNothingShowsToBeAHeaderIsRefused`, which is expected to fail.

**From 0.4.0** the burden is turned round: the file must show that its first row is a header, or it is refused ([the signs](../totals.md#headers)). That test passes. The argument above still holds, so both ends have a price.
`broker` above `Zoë` passes only from two rows on, and `Makler,Ort` above a few names and towns needs `--has-header`. A first record is still lost if it has the very form of a header: a value such as `name`, or the only one of its column in its case, or a rare value in a column that otherwise repeats.
