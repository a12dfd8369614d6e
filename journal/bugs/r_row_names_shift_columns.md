# R's row names shift every column (narrowed, still open)

**Found by** a model, as tester of clients and connectors.

**How it showed.** After `write.table` with a last column that is all missing, `--csv-columns paid` gave the policy numbers.

**Cause.** R's header leaves out the row names, so each row has one field more. When that was empty, it passed for a delimiter that ends each row.

**Fix.** That reading is refused if the header is in quotes, and the first fields are distinct and in quotes, and either count from 1 or stand beside a value with no quotes. That is what R writes by default,
with numbers or words for names. `--allow trailing` gives one reading, and `--skip-rows 1` with `--columns` the other.

**Why the rest can't be fixed without refusing ordinary files.** It takes `na=""`, a last column with no value in the whole file, and one of these:

| R writes | Which is byte for byte |
|---|---|
| With `quote=FALSE`: `id,paid` above `1,10,` and `2,20,` | A table of ids from any loop that prints a delimiter after each value |
| From a frame of text alone, with named rows: `"id","kind"` above `"P1","roof",` | The same from a program that quotes every value |

A reader gives the same bytes the same verdict. The files on the right are common, the manual promises to read them, and 0.2.0 does. The columns' names don't help, since R's frames start with `id` too.
One value in the last column, anywhere in the file, gets it refused.

**Test.** `HeadersTest.rowNamesOfRAreNotTakenForTheFirstColumn` and `otherRowsMayEndWithADelimiter`. `norAreRowNamesWithNoQuotes` is expected to fail.

**Cost.** An export with a quoted header, quoted ids, bare figures and a delimiter after each row but the header needs `--allow trailing`.

**On the way.** The first fix didn't look at the header, and [refused an export that quotes only its values](quoted_ids_taken_for_row_names.md). The second took only numbers for names.

**From 0.4.0** both forms in the table are refused, unless the first column is named as keys are (`id`, `code`, `date` and so on), which explains why its values all differ. `norAreRowNamesWithNoQuotes` and `norAreRowNamesThatDoNotCount` pass.
Under such a name it is still refused if the first values count from 1 and the second could be the key: they all differ, and none has decimals (`norAreRowNamesUnderTheNameOfAKey`).
Without the test that they differ, an ordinary export of transactions was refused. One whose second column does differ now needs `--allow trailing`.
What is left is a frame whose rows were filtered or named, as in `id,closed` above `3,30,` and `4,40,`. That is byte for byte a day's export, which must be read.

**Refusing the rest** was weighed again, and not built. It would stop every export that starts with an id and ends its rows with a delimiter, to catch a frame for which three of R's defaults were changed and whose last column is all missing.
Another file of the table with the same header could vouch for such an export, but not for one that stands alone, or whose fellows all end so.
