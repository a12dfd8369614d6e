# Parquet within a task's memory

## The problem

A file of 8.6 MB, with 3,000 columns, needed over 1 GB. Each column had one of Hardwood's readers, with two threads, queues of decoded pages and of batches, and its whole packed column in memory.
Nothing bounded the sum. Batches of 4,096 long strings failed in the same way.

## Options

| Option | Why or why not |
|---|---|
| Smaller batches | The tester's suggestion, and not tried. The library decodes whole pages, and 3,000 pages of 20,000 doubles with their levels are 720 MB whatever the batch |
| Spill batches to scratch files | Plain rows on a stranger's disk, or else another sealed format |
| Decoders of our own that can stop inside a page | The least memory and time, but seven encodings to write and get right |
| **Walk the pages ourselves, and have the library decode one at a time** | We already walked their headers. It ends the threads, and [the made-up footers](parquet-guards.md) |

`ParquetBudget` gives an eighth of the cap each to the batch, to bytes read ahead, and to decoded pages, which also get what the other two leave. A page that finds no room is decoded again for each batch.
Past 128 times it is kept anyway, and if that passes the cap the file is refused with the page's size. Reading ahead is needed, since a read may unseal a stored chunk of 22 MB.

## Figures

`stream --csv --mapper 'wc -l'` with 1 GB, on three local peers and ten cores; seconds, one run each.

| File | 0.3.0 | Now |
|---|---|---|
| 3,000 columns, 20,000 rows | Out of memory | 7.7 |
| 1,200 columns, 100,000 rows | 14.0 | 12.6 |
| 12,000 columns, 50 rows | 14.0 | 2.7 |
| 20,000 columns, 50 rows | Out of memory | 1.6 |
| 1,500 columns, in pages of 122,880 | Out of memory | 22.7 |
| 1,000 random columns, 563 MB in one row group | Out of memory | 27.2 |
| 8,000 strings of 200 kB | Out of memory | 4.7 |
| One string of 300 kB, 5,000 times from a dictionary | Out of memory | 3.8 |

The same change ended a walk of the whole schema for each column, so the third and fourth rows owe something to that.

I expected narrow files to suffer without the library's threads. The risk job on 1 GB of claims, with the two versions in turn and equal digests:

| Writer | 0.3.0 | Now |
|---|---|---|
| DuckDB, the first run cold | 4.6, 2.7, 2.1, 2.2, 2.7 | 4.4, 1.8, 2.0, 1.6, 1.8 |
| pyarrow | 2.7, 2.9, 2.4, 3.1, 1.9 | 2.2, 2.4, 2.2, 2.5, 1.7 |

90 random files from pyarrow, DuckDB and polars, with ten types, five codecs and both versions of pages, gave the same 597,031 rows as under 0.3.0, byte for byte.

## Left

Each map parses the whole footer. Pages that are kept beyond their share can still fill the heap beside a full sort, and the task then fails for memory.
