# What has two readings

The manual states these limits, and each can give a wrong answer with exit status 0. In each, deskfarm sees exactly the same in a case that is
right, so no check can pass one and stop the other. Where the right case is rare, we refuse both and name an option: see
[totals](bugs/unlabelled_total_doubles_the_sum.md), [units](bugs/row_of_units_is_data.md), [stray quotes](bugs/stray_quotes_in_comma_file_swallow_rows.md)
and [times](bugs/anything_after_a_time_is_dropped.md). Below, the right case is the usual one.

| The mistake | The sound case that looks the same | What was considered |
|---|---|---|
| A Java `map` sets a key and an amount, skips that record without `discard()`, sets the next key and emits | It sets a default key and an amount, overrides the key and emits. The calls are the same, in the same order | Forbidding a second `set` of a field would fail jobs that follow the manual. Across two calls of `map` the mistake is caught |
| Lines in two encodings were joined into one file | A log or a crawl with some bad bytes | Lines pass as bytes, unchanged, and nothing says which two byte strings are one word. CSV, and a Java `String`, are refused |
| A mapper drops its first line as a header, in a file that was cut | A mapper that filters. Both read every line, and write fewer | Files are cut where Hadoop cuts them, or where the user asks. Never cutting would give a file of 60 GB one mapper. `--csv` takes the header away for the script |
| A mapper never reads its one line | A generator, which Hadoop gives a line to ignore | The script fails on any split of two lines. `stream.unread.input.is.failure=true` ends this excuse, and that of `head`, whose purpose is to stop |
| The writer of `put -` fails half-way | It has finished. The pipe closes in the same way, and its exit status goes to the shell | Only a length or an end mark from the writer would tell. A packed stream has one, and jobs refuse it if it is cut short |
| A bit flips in a job's own variable, or in a script | The job computed that value | Only a second run elsewhere could tell. It would double all work, and needs jobs that repeat exactly, which only `--pure-map` promises |

Headers of words, and totals in other languages, were on this list until [a put judged the whole file](totals.md).

The rows on encodings, mappers and `put -` were each run on a local cluster of three, and gave exit status 0, as 984e075f did. Under `--maps 4`,
`tail -n +2` lost 3 of 20,000 rows. The rest is from reading.

Text that is being split and the last 8 KB of output are in memory for a moment with [no checksum](../docs/bad-memory.md#what-can-slip-through). They are
the last row again: a value passes from there to the job's variables, or back, so a checksum would narrow that gap and not close it.
