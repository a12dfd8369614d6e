# Tables through the gateway

## The problem

pandas, polars, pyarrow and R each read 79 of an output's 80 rows, and took the first for names. The store knew the names, but parts have no header.
The manual teaches reading `part-*` with the names given, and that must keep working.

## Where the table goes

| Option | Why or why not |
|---|---|
| A header on each part | Whoever follows the manual gets it as a row, in silence |
| The folder's own key | pyarrow and rclone ask for that first, and would stop seeing a folder |
| A listed `_table.csv` beside the parts | `OUT/*.csv` and `rclone cat` get each row twice, and a listing needs its size |
| An unlisted `OUT.csv` | By fsspec's source, a name is missing if its folder's cached listing lacks it |
| **Unlisted, under a prefix of its own: `.tables/OUT.csv`** | Changes no other answer, and serves files that have options too |

A reader of a bare part still lost a row, and the gateway only printed the table's key.

### A second look, for a way that needs no new key

| What loses a row | What the manual taught | Their requests |
|---|---|---|
| `read_csv(PART)` | `read_csv(PART, names=...)` | The same |
| `ds.dataset(FOLDER)` | The same, with `column_names` | The same |

The names never reach the server, so any answer that cures the left column adds a row to the right one. That holds for the output's own name too:
pyarrow asks for it first, and so does s3fs's `info`, by its source. Telling clients apart by `User-Agent` doesn't help, since both columns have the same clients.
This was argued, not built. The only cure is to break the right column: refuse such parts under their present keys, and serve them under others.

### A third look: make the wrong reading fail

Whatever the bytes, a reader without names gets one row fewer from each file than a reader with them. So both can't be right, but the first can be made to fail.
One more file in the folder was tried, with each client on local files:

| The last file | Arrow, no names | Arrow, names | polars, names | DuckDB | pandas, names |
|---|---|---|---|---|---|
| None | **Loses a row** | Right | Right | Right | Right |
| Empty | Fails | Fails | Right | Right | Numbers become objects |
| One blank line | Fails, and prints the file's name | Right | Fails | Fails | Numbers become objects |

So the blank line is listed for Arrow's `User-Agent` alone (`HeaderGuard`), under a name that is the message. It costs `autogenerate_column_names`, which now fails too.
One part that is read by its own key, and a folder read by polars, still lose a row if no names are given. Only refusing the manual's own program would end that.

### A fourth look: bytes that only a reader with names passes over

pandas splits a file into rows before it looks at `names`, so there should be none. We tried 2,223 prefixes of up to four byte order marks, line ends, spaces, quotes, NULs and the like.
Of those that left the reader with names right, none cured the other or made it fail. So the manual now teaches [queries](python-client.md), whose answers have their names.

### The fifth: refuse

Four looks had kept the old program working, and each left a row lost in silence. So now the libraries of tables, known by their `User-Agent`, are refused such a file, with the table's key in the message.
`gateway --bare-parts` brings the old program back unchanged, which a new key for the parts would not. The blank line for Arrow had no job left, and went.

Refusing every client was rejected: rclone and curl copy bytes, as `get` does. So a program that fetches with boto3 and parses by itself must still know that parts have no header.
The same goes for an output whose job named no columns, since the store can't tell whether it has a header.

## Its bytes

A header before the parts would cost nothing, but is right only for plain commas: scripts write tabs, trailing tabs, and signs for line breaks.
So the general path is that of `get --table`, into a temporary file. On three local peers, at a load of 200 on 32 cores:

| Table | First answer | Later ones |
|---|---|---|
| The risk job's 52 MB | 2.0 s | 0.04 s |
| 1 GB of claims | 8.0 s | 0.03 s |
| 4 GB | Over 21 s. pyarrow gave up after 10, twice | |

Streaming the first answer wouldn't do: pyarrow begins with a `HEAD`, which needs the size. So each task now notes whether its rows are CSV byte for byte (`PlainRows`),
and such an output is served straight from its parts. A tab between fields becomes a comma. The tab that ends a script's line once became CR, which kept every offset; [such an output is now read first](bugs/gateway_table_has_other_line_ends.md).
A row must have a field that starts as a figure does, which rules out blank rows and a repeated header without knowing the names. A property test holds these bytes to those of `get --table`.
The note travels among a part's options, so a put drops it: the copy may have been edited.

It costs a task one more pass over its output, which was not timed. Outputs with quotes, and files that were put, still wait for the temporary file.
For them, the next step is to store each file's size as a table, and to convert a file when it is asked for.
