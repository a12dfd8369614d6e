# Judging a file in its put

## The problem

SQL needs types that hold for every row, and [totals](totals.md) need every row added up. Only the put sees them all, and it already cost its client 15 to 17 CPU seconds a gigabyte.

## Where to judge

| Option | Verdict |
|---|---|
| Parse the text a second time | Not built as the main way: it splits and parses what sealing has just parsed. Files under 1 MiB, and those not stored by column, do go this way |
| Take statistics in `TableWriter` | Not built. It knows no options, headers or notes, so it would need a second copy of the readers' rules, and its chunks end out of order |
| **Read the sealed chunks back, in order, with a job's own reader** | Built, as `SealedText` and `TextJudge`. Text columns are never decoded. A resumed put gives it the text of the chunks that it skips |

## What it costs

The client's seconds / CPU seconds, on ten cores shared only with three local peers. Three runs each, alternating. The last column is before the slow start below.

| Put | 0.3.0 | First version | With cheaper values and batches |
|---|---|---|---|
| 4 kB | 0.5-0.6 / 1.4-1.6 | 0.8 / 1.9-2.1 | 0.5-0.6 / 1.5-1.7 |
| 10,000 files of 1 kB | 2.1-2.3 / 6.4-6.9 | 5.5-6.7 / 16-19 | 3.6-3.7 / 15 |
| Claims, 1 GB in one file | 3.0-3.4 / 15-20 | 3.7-3.9 / 21-24 | 2.9-3.7 / 17-21 |
| Claims, 2 GB in 23 files | 4.1-4.7 / 27-31 | 5.0-6.3 / 35-45 | 4.8-5.6 / 32-39 |
| 0.5 GB of long doubles, times and `1,234.50` | 1.8-2.2 / 9-12 | 27-28 / 40-41, two runs | 4.9-5.8 / 16-18 |

The last row came from a regular expression for each amount and a `BigDecimal` for each double; the two fixes were not timed apart. One thread judges a file, so such a file still goes at about 100 MB/s.
Small files are now judged in batches on other threads, which saved seconds and little CPU. Opening a reader is half of their cost.

**A wrong guess:** that the judge's own work was the cost for claims. It had 13% of the Java samples, yet the put cost a fifth more. By accident, a heap of 400 MB cut the 2 GB put to 23 or 24 CPU seconds, below 0.3.0's.
It lets fewer chunks be sealed at once, so less runs before the JIT compiler has optimised it; that reading wasn't confirmed with the compiler's log. `SlowStart` does the same on purpose. These are CPU seconds for the 2 GB at a load of over 200, where seconds mean nothing:

| 0.3.0 | No limit | **2 threads, and one more each 8 chunks** | 2, and each 24 | 1, and each 6 |
|---|---|---|---|---|
| 24.8, 24.4, 25.0 | 30.5, 29.8, 30.1 | 26.5, 27.9, 25.2 | 27.7, 27.9, 26.2 | 24.6, 23.5, 26.4 |

One thread at first would slow puts of a few chunks. The chosen one's seconds on a quiet machine have not been measured.
Of the put's Java samples, a third is making tables, a fifth reading them back against bad memory, and a tenth the SHA-256 for `--resume`. Reaching 8 CPU seconds a gigabyte must start there.

## Keeping it

Columns are shared as interned strings, since `core` may have no weak map and a table of counts would have to follow every move, purge and pinned input. Only the first file of a put or a snapshot is charged for them.
Text has no range, and no message is stored, because a seat's log is not sealed and outlasts a purge. So a file that is no table is read again to say why.

## Files with no schema

| Option | Verdict |
|---|---|
| Every job judges its output | Not built: every night pays for what few read, and old files still need another way |
| The client fetches them | Built for up to 32 MB |
| **A job judges each split, and the client joins the results** | Built. 1 GB took 4.5 s on three busy local peers, and 1.5 s once it was kept |

What is kept has no verdict, so a running job reads the file as before, and no tag changes. Only the file's owner or an administrator may keep one, since a false range would change others' answers.

## In detail

If the first reading of a file with no schema is interrupted, it may leave a folder `/.schemas-…`, which can be removed.

Full-width digits, as in `１２０`, make a number too.
