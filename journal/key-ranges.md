# Reducing big partitions in key ranges

With `--reducers 1` one slot of 24 did the whole reduce, and a hot partition set the finishing time
whatever the number of reducers. Analysts ask for few reducers because they want few files, not
because they want little parallelism.

## Where to cut

Only the last design was built. The others were set aside by arithmetic.

| Design | Why not |
|---|---|
| Each range's reduce reads the whole partition and filters | The shuffle is fetched and decoded once for each range |
| The first winning map's boundaries become the job's. Maps that started before then are read whole and filtered | A whole wave starts before any map wins. On 24 slots that is 24 chunks, read by each of 72 ranges: 38 GB of input's worth of reading, for a job of any size. And one map is a poor sample of files that differ |
| A sampling task before the maps | Every job waits for one more round of cold tasks, even those that turn out to need no splitting |
| **Early maps cut at boundaries of their own; the job's are quantiles of those** | Kept |

In the kept design nothing waits and nothing is read whole. An early map's sections are a quarter of a
range, so a reduce reads about five of them where it needs four. The same sections, with their sizes,
are a weighted sample from 16 maps instead of one. The price is that the coordinator must compare
keys, so boundaries are strings of bytes that sort as groups do. That also settled long keys: the
string is cut off at 100 bytes, which can merge ranges but never part a group.

## Measured

The risk job on 2 GB (17 million rows, 92 maps), on two local clusters of 12 peers with two slots each,
built just before and at 6bb87cb. Runs alternated between them, three each after one to warm up. The
32-core machine had a load of 53 to 89 from other work, so the times are rough. CPU is all the peers'
processes. In every case the two clusters' outputs had the same MD5.

| Job | Seconds before | Seconds after | CPU-s before | CPU-s after | Ranges |
|---|---|---|---|---|---|
| 1 reducer | 3.6, 4.8, 3.5 | 1.8, 1.5, 1.2 | 21, 23, 21 | 32, 29, 26 | 72 |
| 4 reducers | 3.2, 2.3, 1.9 | 1.5, 1.7, 1.6 | 26, 23, 21 | 34, 26, 27 | 72 |
| 16 reducers | 1.8, 2.0, 2.3 | 2.1, 1.9, 2.2 | 23, 25, 25 | 38, 29, 35 | 71 |
| 72 reducers | 1.9, 1.8, 1.5 | 1.9, 1.8, 1.5 | 32, 27, 25 | 32, 28, 24 | 72 |
| 72 reducers, 60% of rows in one partition | 5.7, 5.0, 4.1 | 2.7, 2.2, 2.2 | 29, 32, 26 | 33, 28, 32 | 111 |
| Sorting 500 MB that is sorted already, 1 reducer | 7.0, 6.2, 7.9 | 2.8, 2.8, 4.0 | 18, 20, 20 | 28, 25, 24 | 72 |

With 16 reducers on 24 slots, splitting gained nothing that this noise lets one see.

With one reducer the largest range had 4.4 MB of 252, against a mean of 3.5. Hashing into 72
partitions does little better: 4.1 of 264.

The CPU column looked bad, so the three shapes were run in turn on the new cluster alone, five times.
The medians were 23.5 CPU-s for 72 whole partitions, 24.5 for 16 split ones and 25.4 for one. Splitting
costs 4 to 8% once the JVMs have seen it; the rest of the gap above is probably from running more tasks at once
on a crowded machine, and from warming up.

## Sorted input

If the first maps read the first chunks of sorted input, they see only the lowest keys, and the last
range gets nearly everything. So while a job has no ranges, splits are handed out in bit-reversed
order. The gaps between the sampled chunks remain: in the last row above, the largest range had 19% of
the shuffle. Splitting a range again once its size is known would mend that, and is not built.

## The default number of reducers stays

Ranges would allow a default of a few large files. But that was no faster than 72 hashed partitions,
cost 4 to 8% more CPU, and suffers from sorted input, which hashing doesn't. The default is for the
job that must be on time; `--reducers 1` is now cheap for whoever wants one file.

## What could have been silently wrong

- **The header of a joined part.** Each chunk repeats its file's first rows, but a range's task doesn't
  know the file's first rows. A later CSV job would have taken a data row for the header. The manifest
  now says that the file is joined, and such a job reads the first chunk too.
- **A range that ends in the middle of a line.** The next range's first chunk would claim that a line
  starts there. Such a file is marked as readable only from its start.
- **`finishReduce`** would write once for each range. A job that overrides it is not split, whatever it
  declares.
- **A rerun of an early map** is cut at other boundaries than its first run. The digest is a sum over
  records, so it is the same, and peers keep what they have by range and not by section.

## In a large office

Every early map logs its boundaries. With 4,000 slots and 2,000 ranges, a first wave would log 32
million of them. So there only 64 early maps run, of one split each, and the other slots wait for 16
of them to win. This has not been timed on real PCs.
