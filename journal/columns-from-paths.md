# Settling the columns that a path gives

Nine bugs came from guessing, in each reader, what a path means. [The first design](folder-columns.md) stored nothing.

## Folders

`FilePlace` is now all that `FolderValue` parses: the path without its snapshot's name, and the types that the writer declared.

| Question | Options | Chosen |
|---|---|---|
| Is `@q4` a snapshot's name? | Cut every such ending, which spoils `by=ann@home`, as Spark writes it. Put a mark in the manifest, which a backup would then store. Have the leader say so beside the manifest | The last. A job logs its snapshots when it is submitted, so removing one later changes nothing. A snapshot that is made while the job waits is missed |
| Where do a partition's types go? | In `ColumnList`, which seats keep once, but which is replaced when a file is judged again. In the manifest | The manifest |
| The word `NULL` | I had guessed that only its capitals matter. DuckDB 2.0 keeps even `NULL` as text, unless other values give the column a type | As DuckDB |

Of 38 spellings tried in DuckDB 2.0, these still differ, and are text here: `1-2-3`, `infinity`, `epoch`, `0x10`, `24:00:00`, and a value with a space at an end. DuckDB drops a time's offset, and so do we.

## filename

A view can't have a hidden column, so it is an ordinary one that stars leave out. The first plan had it only after a statement failed to bind. It now comes first.

Deleting the other attempt altogether would have refused `SELECT filename FROM '/documents' JOIN '/claims' USING (id)`, which DuckDB calls ambiguous but which 0.6.0 answered, also in stored views. So that attempt follows a refusal, unless a subquery has the bare name, where it could bind to an outer column.
