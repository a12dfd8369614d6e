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
