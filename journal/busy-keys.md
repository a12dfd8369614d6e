# Splitting busy keys

## The problem

Each of the risk job's ten busiest keys has 0.1% of the rows, which is ten ranges' worth at full size. One task needed 180 s for it, in a night of 546 s.

## Decisions

The options that lost were judged on paper.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where to cut | Between values of the first sort field. Boundaries just get longer, so the sample, the runs and kept state work as before | By map, or by a random salt: a claim's rows would be parted, and its incurred amount is no sum. By a hash of the claim: segments would come in no order |
| What a segment gives | A `Summary` of a few values | Records for a second `reduce`: every record would need room for a group's totals. The combiner alone: the key's base is still a third of its rows |
| Where summaries go | Sealed, into the winner's record in the log. No departure can lose one | Stored objects: three copies, a fetch and one more kind of lost output, for 200 bytes. The price is a limit of 4 kB |
| Who merges | An empty range inside the group. Retries, backups, the audit and the order of a part's lines apply unchanged | The last segment's task: it would start when the others end, and double the tail. A new kind of task: dozens of places ask whether a task has a range |
| Which groups | Those of 1.25 ranges or more. From 0.75 on, a group gets a range to itself | From 0.75, which was built first: a merge then ended a job whose busiest key would have been done in time anyway |

A merge wins only if its digest is that of its segments' winning summaries, and is put out with them. A segment that runs again and gives the same summary leaves the merge standing.

The coarse office model no longer has a largest key, and neither has the roofline.

## On real processes

4 GB on five peers with ten cores, with jobs taking turns on one cluster. These are the last five of seven runs each. Every digest was the same, and DuckDB's.

| Keys | Whole groups, s | Split, s |
|---|---|---|
| 70% and 10% of the rows | 3.11, 3.13, 3.31, 2.90, 2.95 | 2.48, 2.11, 2.25, 2.19, 2.13 |
| As generated, so nothing is cut | 2.41, 2.60, 2.17, 1.95, 1.87 | 3.00, 2.63, 2.26, 2.10, 1.90 |

The longest reduce fell from 1.8 s to 0.2. The first two split runs after the put were slower than the whole ones, at 5.5 and 3.9 s against 3.3. Splitting cost about 15% more CPU, and the sample 0.09 s.

**The first version gained almost nothing:** 2.55 s against 2.70, with keys of 40, 20 and 5%. A record that ties with a boundary in its first field had its key spelled out as bytes, and now that was most records.
Keys of numbers are compared as numbers since. The two versions were not timed on the same keys.

Fifteen more jobs on eight peers had one key of 97%, nine of 8%, or five falling from 30%. In eight a peer was killed or stopped in mid-job, four times with a change of leader. All agreed with DuckDB.

## The sample

The risk job had none when its reducers were many enough. It now has one from 1 GB on. On 100 machines that held the maps up by about 0.8 s warm and 3.8 s cold, and cut no group.
So it ends once 32 tasks and 20 draws a range show no group as large as a range.

## Slow homes

On 100 machines the reduces took 7.2 s, for 3.6 s of work. We expected uneven ranges. They were even, but the same work took from 0.6 to 3.6 s, by machine, and each peer had two ranges.
Nobody took a waiting range from its home unless reduces took 3 s on average. Now an idle peer does if the home's own progress says that this saves more than the fetch.
In the fault simulator, with four of 16 PCs four times as slow, the reduces went from 8.2, 5.4, 9.0, 8.9 and 8.8 s to 5.3, 5.4, 5.7, 6.9 and 4.9.

That failed whenever the first reduce to end had taken under a second. Reduces then counted as short, so every home was sent its next one to queue, where no other peer could take it.
Now a home whose reduce is late gets none.
