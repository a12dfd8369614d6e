# Where rows start, when a put doesn't know the format

A map must start in the middle of a file and find its first row, though quoted fields hold line
breaks. Guessing from nearby bytes can be wrong, silently. A put reads the file in order anyway, so
it records the answer, for lines and for CSV, in every chunk. The choices below were made by
reasoning and are held by tests; only the kept designs were built.

## Counting quotes is not enough

The obvious rule is that a row ends at a line break after an even number of quotes. With a strict
reader that never gives a wrong answer, but it gives a wrong error. One `5" pipe` flips the count for
the rest of the file, later maps start inside quoted fields, and the first to fail blames a sound
row.

So a quote opens a field only after a line start or a possible delimiter. That is why the delimiters
are limited to four. On rows that the reader accepts, the two agree; the first row that it doesn't
accept has a right start, so its owner fails. A test plants one or two quotes in each of 400 random
tables, and requires the splits, in order, to give exactly what a reader of the whole file gives.
A quote that opens a field and is left open can still mislead the next split, so in that case the
job's error may name a later line. It fails either way.

## Ownership before parsing

Readers could compare each record's offset with the split's end. Then offsets would have to survive
byte order marks and conversion from other encodings, in both readers. Instead a split is first cut
to exactly the bytes of its own records, and the readers see a plain stream and a line number. The
header is skipped by line number, so it may span any number of chunks. The price is that a slice
decompresses and scans its chunk from the start.

The cutter, with a copy into its buffer, ran at 1.5 to 1.9 GB/s on claims, on one busy core.

## Silent losses found on the way

- `GZIPInputStream` takes an `IOException` in a later member's header for the end of the file. A file
  cut there, or a damaged chunk at that point, would drop records. We check that only the trailer is
  left, and report damage with an unchecked exception. A test cuts a two-member file at every byte.
- A skipped title with an open quote swallowed a small file whole, as one skipped row. It is now
  refused.
- Of 76 re-saved forms of a claims sample, one gave another result without a warning: a space after
  each comma became part of `policy_id`. Trimming every value would change sound data, so values are
  trimmed only if the header is written that way too. Now 53 give the clean result, 21 are refused
  with their cause, and 2 have no rows.

One case remains: a file with a single row and no header reads as a header alone.

## In detail

### How a file is split

A put cuts at the last row end that fits in the chunk, else at the last line end, else at the chunk
size. For each chunk, the manifest keeps its offset, its line number, and where its first line and
first row start. Every chunk but the first also repeats the file's first rows, which hold the header.

A record belongs to the chunk that holds its first byte, and that chunk's map reads on into the
next chunks to finish it. When a job has more maps than chunks, the same rule divides a chunk into
slices. A job's output is cut the same way, so it can be the next job's input.
