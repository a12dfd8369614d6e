# Reading only the chunks that a query needs

## The problem

One month of ten years, or one policy, took a scan of everything. At 60 TB there are 2.7 million chunks, so their ranges would cost each seat half a gigabyte, and their Bloom filters come to hundreds.

## Where to keep them

| Option | Verdict |
|---|---|
| In the manifests | Not built: the seats' memory, and their log isn't sealed |
| In each chunk, about itself | Not built: a look-up makes 2.7 million reads, and needs every chunk within reach |
| Objects of their own | Not built. The commit, tags, recovery, `fsck` and rights would each have to learn of them, and small files would have twice the objects |
| **Further sections of one chunk in every 7 to 64** | Built. The catalogue gains one number on those chunks, and nothing else changes |

The judge reads chunks after they are sealed, so the sections are appended to a sealed object before it is sent. Their nonces are new, since a section's number is part of them.
A chunk takes whichever zones are finished. Only a file's last chunk waits for the judge; any other could hold the memory that the judge's next chunk needs.

A filter is cut into 256 parts, and a section has the same parts of all its zones. So a look-up reads about 8 kB of each 2 MB.
Types aren't known until the file ends, and another file may widen them, so a value goes in both as text and as its number.

The client decides, and the submit logs runs of skipped chunks. The leader can't, since `core` reads no data.

## Measured

2.0 GB of generated claims in one file, sorted by date, in 22 MB chunks, on three local peers. Each count and sum was DuckDB's.

| Condition | Read |
|---|---|
| One month, 0.85% of the rows | 2.2%: two chunks |
| A policy with no rows; with 1; 5; 8; 20 | 0; 1.1%; 5.4%; 7.6%; 16% |

The median policy has nine rows in about as many chunks, so **3% is missed at this size.** It would take about 6 GB, or smaller chunks. `SkippingIT` has 3% with tiny ones.
On 7 GB in seven files, three months read 0.9 to 1.2%. Eleven policies, chosen by their hash, read 2.2% at the median. The three with 15 to 60 rows read 4 to 15%.
`bench/skipping` repeats this on 8 GB, with a file for each year. At `8dc15190` its 156 months read 1.08% at the median and 1.35% at worst. Its 101 policies read 2.17% and 15.1%, and 32 of them over 3%.
At 2 GB the command takes about a second either way. The gain is in the peers' work, and grows with the table.

A put of that file took 25.7 to 29.3 CPU seconds, and 28.3 to 31.3 with `--index policy_id`, in three alternating runs. It took 6.0 to 6.9 s, and 7.7 to 9.2, since one thread judges a file.

At 60 TB a look-up would still make some 600,000 small reads from its client (extrapolated). A second level over each file's indexes, or asking the peers, is the next step.

## On the way: the put's CPU

A profile showed the search for totals decoding every column of every table, to keep one row that it never used. Without that, the put took 25.6 to 26.4 CPU seconds instead of 29.4 to 29.8, and 5.3 s instead of 6.2 to 6.9, in three alternating runs.
That is still 13 a gigabyte, and 7 of the 26 are the JIT compilers. One put of 8 GB took 73, or 9.2 a gigabyte, so each further gigabyte costs about 8.
Making tables is over a quarter of the rest, reading them back against bad memory nearly a quarter, and SHA-256 a tenth.

## A wrong guess

That a client is given a pattern's files in a job's order. With `a.csv` beside a folder `a`, it isn't. The leader's check of the files' hash turned what would have been a wrong answer into a refusal, and the client now sorts them.

## Planning without listing the table

A query on one day of ten years still listed every chunk. Reading the leader's side showed worse: to check the table's version it unpacked every chunk again, in one action, and every seat then pinned them all.

Now a table of over 1,000 chunks comes as an outline, with each file's first chunk. The client lists only the files that their ranges leave in doubt, 256 at a time. Files that are skipped whole are neither logged nor pinned.

| One file of 3,650, with 1.1 million chunks in all | Before | After |
|---|---|---|
| Listing: the leader's CPU; bytes | 210 to 380 ms; 27 MB | 8 to 11 ms; 0.3 MB |
| Admitting the query | 127 to 138 ms | 15 to 23 ms |
| Its record in the log | 29 kB | 216 bytes |
| Applying that and its end | 14 to 18 ms, with more pinning to come | 1 to 2 ms |

These are three calls each, on the catalogue alone, with no schemas, on a busy machine. The new code had 57 calls to warm up and the old two.
What is left goes by files and not by chunks, so it should hold for 11 million; that wasn't run. Twenty such queries a second would take half a core.

**No second level was built.** One filter for a day's 600 million rows could take a gigabyte of the put's memory, and larger carriers still leave 170,000 reads for a look-up in 250 TB. The peers must do those reads, as a stage.
