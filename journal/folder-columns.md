# Columns in folders' names

## The problem

Parquet that was partitioned by `line` lost that column. In a `UNION ALL BY NAME` its rows were totalled under NULL, with no warning. Two refusals covered other symptoms of the same gap.

## What was chosen

`FolderValue.of(path, own columns)` is the one parser. The values aren't stored, so a file that is moved has its new folders' columns. Both refusals went.

| Reader | How it gets them |
|---|---|
| A table's schema | Each joins the table as a file's column of one value would |
| Queries | `TableFeed` fills the block with a constant, and `FileFacts` gives the skipper its range or its text |
| Java jobs, `--csv-columns`, `--table` | `Places` numbers them after the file's own. `columnNames` doesn't list them, so scripts' lines and generic jobs are unchanged |

A wrapper around `RowInput` would have been tidier. But it can't wrap rows that are stored by column, and the risk job would have lost that path under any `day=.../` folder.

## Where DuckDB differs

`FolderValuesTest` compares types and values with DuckDB's for fifteen layouts. I had guessed that `%20` is decoded before the type is chosen. It isn't, so an escaped timestamp is text.

- If a file has the column too, DuckDB takes the folder's value. We keep the file's, as 0.5.0 did.
- If only some files have the folder, DuckDB reads none. We read it where it is, since old days often have the column inside.
- `month=05` is text, so beside a Parquet file whose own `month` is a number the table is refused, as any text beside such a file is.
