# A quicker put

## The problem

With four cores for the client, 0.5.0 took three times as long as HDFS to load claims. All four cores were busy, so only fewer cycles could help.
Five more shapes of input, now in `bench/puts`, showed worse. **Ten thousand CSV files of 23 kB took 52 s and 108 CPU seconds,** because the judge spent 8 ms on each, on two threads.
The earlier trials of small files had eight rows in each, which hid that. And in one large file of text the judge's single thread was half of all the work.

The rule was that the stored bytes and the verdicts stay the same. Each change to a table's code was checked by the CRC of the sealed chunks, and each to the judge by the record of 0.5.0's answers.

## Measuring

The machine was a shared Ice Lake at a load of 30 to 100, where one program's CPU time varies by a third. Sealing was timed with two versions in one JVM, each in its own class loader, in turn.
The rest is async-profiler's, and was compared by way of zstd's share, which no change touched. All such figures are CPU seconds for each GB of claims, and about 1.5 times those of a quiet EPYC.

## Each change by itself

| Change | Part | Before | After |
|---|---|---|---|
| Month names by a table; shapes learnt for longer; codes weighed once | The client | 36.7 | 28.7 |
| A text whose first word can't start a date or an amount isn't scanned; codes are judged from their entries | Judging text columns, without unpacking | 1.85 | 0.70 |
| Totals are added by column, 128 rows at a time, while none can be a total | The search for totals | 0.98 | 0.31 |
| Rows are spelled column by column into slots, not through fragments and cells | Sealing | 8.9 | 7.7 |
| The same, 200 columns | | 17.4 | 13.1 |
| Digits are gathered, and then checked and joined by vector code; codes are spelled from a table | Sealing | 7.9 | 7.2 |
| A code is found with one comparison | Sealing | 7.4 | 6.9 |
| AES-GCM's tags stand for a chunk's bytes in the digest for resuming | The digest | 1.11 | 0.47 |
| Line ends and quotes by vector code; one CRC pass for two | Cutting | 1.70 | 1.10 |
| That CRC is taken block by block with the scan | Cutting | 1.13 | 0.97 |
| Text with no tables goes to the judge as it was read, in a file of words | The judge's thread | 11.2 | 8.9 |

The row for the client has single runs of the whole command on 1.5 GB, with its start and its compiling. The last row takes the decoding out of one profile.

**Small files.** No loop was slow; the judge was using exceptions, date formatters and patterns to learn that a word is no number. Each got a test that takes a glance and is exact:
a date has two numbers or eight digits, an amount has no letters, a currency has three at most. The judge fell from 8.3 ms a file to 3.3, and now uses up to eight cores.

## The whole

`bench/puts` on a quiet 32-core EPYC, with four cores for the client: 0.5.0 and this build in turn, three times each. Both stored as many bytes, and `describe` printed the same.

| Input | 0.5.0, s | Now | 0.5.0, CPU s | Now |
|---|---|---|---|---|
| Claims, 6 GB | 29.3, 26.9, 27.5 | 15.9, 15.9, 16.0 | 108, 103, 105 | 59, 60, 60 |
| One file, mostly text, 0.6 GB | 13.2, 13.1, 13.2 | 6.0, 6.2, 5.8 | 22, 22, 23 | 14, 14, 14 |
| One file of 200 columns, 0.6 GB | 8.0, 7.8, 8.2 | 7.5, 6.1, 6.2 | 19, 19, 19 | 18, 15, 15 |
| Claims in gzip, 0.6 GB unpacked | 6.0, 5.4, 6.2 | 4.4, 4.1, 4.4 | 21, 18, 21 | 15, 14, 14 |
| Files of 23 kB, 50 MB | 8.4, 8.1, 8.7 | 4.7, 4.4, 4.4 | 22, 21, 23 | 15, 13, 13 |

The targets were twice as fast and 1.8 times as cheap. **Claims are 1.7 times as fast, and 1.77 times as cheap.** 138 variants of two tables, as people and spreadsheets save them, came back byte for byte and were described alike.

**A surprise:** before the totals, the vector parsing, the codes, the fused CRC and the compiler's thresholds, the same machine had given 16.4, 17.4 and 16.1 s, and 61, 66 and 61 CPU seconds.
On the Ice Lake those came to about a fifth together; here they are 3%. The EPYC was not profiled.

## What failed, or was not worth it

| Tried | Result |
|---|---|
| GMAC proper, with the bytes as associated data | 0.60, since Conscrypt copies them to a new array. Encrypting and keeping only the tag is quicker |
| A worker's compiler thresholds | 20.7 against 22.3 for 1.5 GB, with four puts starving each other's compilers, and we landed it. The table above has it. On the quiet machine 6 GB then took 69, 63 and 59 CPU seconds with it, and 60, 60 and 60 without. Undone |
| No limits on inlining, there | 69, 69 and 66 |
| Huge pages | 16.2, 15.8 and 17.0 s against 16.4, 17.4 and 16.1, on the quiet machine |
| A young generation of 64 or 128 MB; still less inlining | No gain. A put of 4.5 GB makes no young collection at all |
| Reading back numbers only, without spelling the rows | Not built. It would save 1.3, but would no longer prove that the text comes back |
| **Judging while packing** | Not built. We had guessed that the second decoding was most of the judge. It was under a third, and is 1.4 now |

That last one needs a choice. A file is judged in order, and its chunks are sealed side by side. If the judge did the read-back, one large file would be held to one core for a third of its work.
If the sealers kept their decoded tables for the judge, they would write and read 1.3 times the text through memory, which gives a third of the gain back.
What would work is a summary of each table that needs no context, made during the read-back: least and greatest values, and how many texts are surely text.

## The floor, and what is left

| CPU s/GB, on the loaded machine | Now | Can't go, with this format and these checks |
|---|---|---|
| Reading the file twice, summing and cutting it | 1.4 | 0.6 |
| The digest | 0.5 | 0.2 |
| Finding fields, parsing and packing | 3.2 | about 1.5, a guess |
| zstd | 2.0 | 2.0 |
| Sealing | 0.3 | 0.1 |
| Reading back | 2.6 | 0.7, and about 1 for spelling |
| Judging | 2.9 | about 0.7, with the summaries above |
| TLS and TCP | 0.9 | 0.5 |
| **All** | **13.8** | **about 7.3** |

So the put is within twice its floor. About 7 CPU seconds come on top, once, for starting and compiling.
HDFS stores the bytes as they are. To match its time the client would have to be at this floor, or hand work to the peers, which would put four times the bytes on its link.

One file is still judged by one thread, and one gzip file is unpacked by one. That holds a file that is mostly text to between two and three cores.
