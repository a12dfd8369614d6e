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

A reader of a bare part still loses a row, and S3 has no way to tell it. The gateway prints the table's key when that happens.

## Its bytes

A header before the parts would cost nothing, but is right only for plain commas: scripts write tabs, trailing tabs, and signs for line breaks.
So there is one path, that of `get --table`, into a temporary file. On three local peers, at a load of 200 on 32 cores:

| Table | First answer | Later ones |
|---|---|---|
| The risk job's 52 MB | 2.0 s | 0.04 s |
| 1 GB of claims | 8.0 s | 0.03 s |
| 4 GB | Over 21 s. pyarrow gave up after 10, twice | |

If such tables are wanted, the next step is to note at commit that an output is plain CSV, and to serve those without the file.
