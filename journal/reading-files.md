# Reading files as they were meant

## The problem

Outside tests of 0.1.0 gave wrong answers with exit status 0. `--csv` over a job's own output took each
part's first row for a header, so 100 rows became 90. Two stray quotes in a tab-separated file joined
three rows into one. Hadoop's `.deflate` and `.snappy` files were counted as a few lines. `98` became
2098. Zürich in two encodings was two keys. `stream --decimal-mark ,` was ignored, and 1.250 + 2.000 +
750 gave 753.25.

The rule now is that a file with one reading is read, and one with two is refused with an option that
settles it. Options given to a put stay in the manifest, since how to read a file is a fact about that
file. The alternatives below were weighed by argument and by test cases, not built.

## Knowing a header

A job that names columns has the best evidence: a row with those names is a header. A Java job's names
are found in its fields, which also catches a file of one row, where `map` never runs. Otherwise the first
row is judged by the 63 beneath it, which every chunk repeats. "No numbers in a header" was the first idea,
but it refuses loss triangles (`origin,12,24`), so one word above a column of figures is enough to pass.
Words above words can't be judged. They pass, except in a part file, which rarely has a header.

## Files that disagree

One map can't see another's file. There were three ways to compare headers:

| Way | Why not, or why |
|---|---|
| The client reads the first header, and maps reorder to it | It would give an answer where we refuse. But a submit would fail whenever that chunk's holders are away |
| Every map reads the first file's first chunk | 9,000 maps would fetch 5 MB each from three PCs |
| Maps report what they found, and the coordinator compares | Chosen. It costs a few bytes a map, and serves encodings too |

What has been found is kept in the job's snapshot. Rebuilding it from the winners looked simpler, but a
replica that started from a snapshot would then have forgotten ousted winners, and could fail a job at
another record than its peers.

Refusing all differing headers broke a documented use, and its test: a script may read
`stream_csv_header`. A script can only do that by naming the variable, so such a job is exempt.

Only a mix of encodings is refused. Refusing all bytes that aren't UTF-8 would have stopped scripts that
work today on Latin-1 or on dirty logs.

## Quotes

A field with a line break and a whole row's delimiters is what two stray quotes make. It is refused.
With commas, where RFC 4180 says what it means and notes do hold such text, [it takes more](bugs/stray_quotes_in_comma_file_swallow_rows.md). A table records
whether it has such a field, or files with semicolons and long notes would have lost their columns.

Cutting needs no change for `--quotes none`. Chunks start at line starts, so a reader either starts on a
row or its predecessor fails on an open quote. For backslashes and unusual delimiters that failure would
be needless, so one map reads such a file whole.

## Smaller choices

- **Two-digit years.** Excel turns the century at 30, and POSIX at 69. Years on which they agree are
  read. A window around today's date would change a job's answer as time passes.
- **Names that start with `_`** stay left out, and are named. Reading them would silently add `_old/`
  to a Hadoop user's totals.
- **Short rows and R's unnamed first column** need an option. The first looks like a file that was cut
  off, and the second like an unquoted comma in every row.
- **`1.250,50`** has one reading and was accepted at first. But `2.000` in the next row would then be
  read as two, so it needs `--decimal-mark`.
- **Netty's warning** after a usage error came from shutting its threads down while a connection was
  still being registered. They are now parked instead: 0 of 160 runs warn, where 13 did.

## What is still not caught

See [what has two readings](two-readings.md).

## In detail

What a Java job's `Row` takes for a number or a date:

| Accessor | Reads | Refuses |
|---|---|---|
| `getLong` | `-12`, `12-`, `(12)`, `12.00`, `1 234`, `$1,234.00`, `1e+05`, `1.0E7`, and an accountant's padded dash for 0 | Fractions, anything past 64 bits, and `1.23457E+11`, whose last digits a spreadsheet may have dropped |
| `getScaled(column, 2)` | The same with fractions, exactly: `12.5` gives 1250 | More decimals than asked for |
| `getDecimal`, `getDouble` | Any fraction or exponent | `NaN`, infinities |
| `getDate`, `getEpochDay`, `getYear` | `2024-02-01`, `2024/2/1`, `20240201`, `1-Feb-24`, `01FEB2024`, `Feb 1, 2024`, `Thursday, 1 February 2024`. It is the date as written: a time and a zone after it don't move it | Impossible dates and times, ranges, spreadsheet serial numbers |
