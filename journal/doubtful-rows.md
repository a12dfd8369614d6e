# Doubtful rows

Exports put totals, further headers and dashes among their rows. Only the user can tell some of those from data.

**Chosen.** `RowFilter` judges a row by itself and by the file's head, which every chunk repeats. So cuts can't change the verdict. What is surely no data is left out. What has two readings is refused, and `--allow` lifts the refusal, also for files that were put with options. A stored table is read by column only if none of its rows could be such a row; otherwise it is read as text. For the risk job that takes one look at how each table's first column is stored.

| Considered | Why not |
|---|---|
| Refuse a total only if it is the sum of its column | A split sees only its own rows, and spreadsheets round |
| Only a file's last row | A split doesn't know that it is last, and joined files have totals in the middle |
| Any label that starts with Total | "Total loss" is a kind of claim |
| Leave out dashes after any header | The header may end one chunk, and the dashes begin the next |

**Not caught:** a total with another label, and a second header whose names are all new.

`SameRowsTest` puts each kind of odd row among 30,000, and compares the whole file with small chunks, slices and tables.

From 0.4.0 this holds for totals only in files that have no verdict. [The put adds the rows up](totals.md).

## The rules in full

| The file has | Result |
|---|---|
| Columns in another order, or extra ones | Read. Columns are found by name, in each file |
| `PolicyId`, `Policy ID` or `policy.id` for `policy_id` | Read. An exact match comes first |
| Blank rows, `,,,`, Ctrl-Z or NUL padding, dashes under the header, or `(3 rows)` | Left out |
| The header again, as in joined files | Left out; refused if its columns are renamed or moved |
| A [total](../docs/input-files.md#totals) of other rows | Refused until `--skip-prefix` leaves it out, or `--allow totals` reads it |
| A row of units: nothing but words above columns of figures, under the header | Refused until `--skip-prefix` leaves it out, or `--allow lookalikes` reads it |
| A header of several rows, as pandas writes for columns that have levels | Refused until `--skip-rows` and `--columns` replace it, or `--allow lookalikes` reads it |
| `""` alone, in a file of one column | An empty value |
| A skipped row whose quote encloses what look like whole rows | Refused until `--quotes` says which is meant |
| A delimiter at the end of the header, or of every row | Read. If only the rows end so, and their first values all differ, those may be R's row names. Unless the quotes rule that out, or the first column has a name such as `id` and either doesn't count from 1 or stands before values that can be no ids, it is refused until `--allow trailing`, or `--skip-rows 1` and `--columns`, says which |
| A space after every delimiter of the header | Spaces around values are dropped. Otherwise they are part of the value |
| Excel's first line `sep=;` | It names the delimiter |
| A quote in an unquoted field, as in `6" pipe` | Read |
| Too few or too many fields, text after a closing quote, or a quote never closed | Refused, at the row's first line |
| Quotes around what look like whole rows | Refused until `--quotes` says which is meant. With commas, only if each line has a row's fields, and figures where the first rows have them |
| A missing or repeated column | Refused when the job asks for it |
