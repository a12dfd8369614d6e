# Storing CSV by column

## The problem

The warm risk job took 11 to 12.5 CPU-seconds a GB, two thirds of it in workers. Their profile looked
flat by method, but not by purpose. Sampled with async-profiler, on 1 GB in one JVM:

| Share of maps and reduces | % |
|---|---|
| zstd, on input and output | 23 |
| Reading numbers, dates and the policy's text | 18 |
| Finding rows and fields | 5 |
| Sorting and packing in maps | 14 |
| Reading, merging and sorting in reduces | 12 |

Two fifths went on turning stored bytes back into values, in every job that reads the file. Four
of the eleven columns, and half of the bytes, were decompressed only to be stepped over.

## Measuring

The machine (32 virtual AMD EPYC cores) had a load of 50 to 450, and one program's CPU time varied by
half. Runs side by side could not show a gain of a fifth. What worked was to load the versions into one
JVM, each in its own class loader, and let them take turns task by task. Two versions with the same map
then agreed within 3%. Such figures are marked **in turn**. They are thread CPU-seconds a GB, and high.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| zstd without entropy coding of literals | 1,179 MB/s for 984, at a ratio of 1.91 for 2.74 | Fuller disks for a sixth of one part |
| A faster tokenizer | It had 5%, and [vectors had been tried](csv-tokenizer.md) | Too little to win |
| Lift the numbers out, and leave the other columns as one text | Not built | A job that reads one word would have to rebuild whole rows |
| [Every column apart](../docs/formats/tables.md), as numerals, codes or texts (`dbf9feb`) | Below | Chosen |

The put must not know about the job, and `get` must give the same bytes. So a column is stored as values
only if one spelling gives back every field: `007`, `-0` or `+7` among plain numbers makes it text.
Anything irregular ends the table and is left to the reader of text, which stays the only place that
words an error in a row's shape. A test compares every value, error and line number of the two paths.

| In turn, map + reduce | Before | Tables | And [batches](emitting.md), and serials (`7b16ad1`) |
|---|---|---|---|
| Risk job | 4.28 + 1.77 | 2.40 + 1.71 | 1.79 + 1.62 |
| Join's side of claims | 5.22 + 1.36 | 3.16 + 1.28 | 2.91 + 1.28 |
| Sort of claims as lines | 8.71 + 7.59 | 9.68 + 7.40 | 9.72 + 7.46 |

The last row is the price: **spelling a table out costs about 1 CPU-second a GB more than zstd did.** Jobs
on lines, Streaming jobs and `get` pay it on CSV. Text that isn't rows is stored as before.

We expected a ratio near 4, and feared a slower put. The ratio went from 2.75 to 4.21. Cutting and sealing
took 5.1 CPU-seconds a GB beside 7.3 in one pair of runs, because zstd now sees only the notes.

The risk job still asked for its policy as text, which the table spelled and the job parsed again: a tenth of
a worker. `Serial` lets any job say that a column is a prefix and so many digits, and get the number.

## On a quiet machine

6 GB in 270 maps, 12 peers of two cores, three runs of each commit in turn, four jobs in a run. The last
job of each run was checked against DuckDB, and was right. Other work lies between the commits too; the
workers' row and the bytes on disk are the ones that this work explains.

| Median (range) | `1d8024e` | `581b240` |
|---|---|---|
| Warm, submit to commit, s | 3.35 (3.17 to 4.72) | 2.47 (2.18 to 2.81) |
| Warm, CPU-s a GB | 11.6 (11.1 to 12.6) | 8.6 (7.7 to 9.4) |
| Of that, workers | 7.8 (7.6 to 8.5) | 4.9 (4.5 to 5.4) |
| Cold, s | 4.67 (4.37 to 5.81) | 3.22 (3.08 to 3.26) |
| Cold, CPU-s a GB | 15.8 (13.5 to 16.6) | 11.0 (10.5 to 11.4) |
| Put, s | 8.5 (8.4 to 9.7) | 7.2 (7.1 to 8.0) |
| On disk with parity, MiB | 11,492 | 7,563 |

## What is left

The aim was 7 CPU-seconds a GB, and it was missed. Peers take about 3.7, for storing and moving the shuffle.
In workers, the maps now take 32 s in all, down from 50. The reduces take 17, down from only 18. Of a reduce, reading and
merging are about half, the job's own code a third, and storing its output a seventh. No method has more than
4% of a worker. The fourth job is still a tenth cheaper than the second; we did not find out why.

Not built: decimal fractions and empty fields among numerals, which make a column text; and sealing each
column apart, so that unread ones need not be decrypted (reading and decrypting input are about 4% of a worker).

## In detail

### What becomes a table

- A table has up to 256 KiB of text, at least 64 rows and at least two columns.
- Its rows follow RFC 4180 strictly, with one delimiter (comma, semicolon, tab or bar), one number of fields and one line end (LF or CRLF). It ends before a row that is different or blank, and a frame of plain text follows.
- A file's first frame is always text, so a file under 256 KiB has no table.
- A chunk's first table is kept only if it is under one and a half times what zstd makes of the same rows. At first it had to be smaller. After three frames in a row with no table, the rest of the chunk is text.

A job uses a table as such if it would have split its text in the same way: it reads UTF-8, is at the start of a row, and its header has that delimiter and that many fields. No row may be a repeated header or have stray quotes. Otherwise it reads the text.

### Tables in a job's output

Such a table may have any number of rows, and the file's first frame is only its first 64 rows or a few more. Other lines between them are plain frames. If those come to over 256 KiB in a row, or an eighth of the part, the rest of it is stored as a put would store it.
