# What the fixes of 0.3.0 cost the risk job

The old and new builds ran in turn, three times each, on an otherwise idle machine with 32 cores: 8 GB of claims on 12 peers. Every answer was right. Nothing was tuned.
Times are seconds, in the order of the runs. A warm time is the median of three jobs.

`bench/risk --warm-runs 3`:

| | 984e075f | c73016b2 |
|---|---|---|
| Put | 8.8, 8.4, 8.4 | 9.1, 9.1, 8.9 |
| Cold | **7.93**, 4.12, 4.65 | 4.11, 4.27, 4.44 |
| Warm | **5.55**, 2.79, 3.09 | 2.80, 2.94, **5.75** |

`bench/open --systems deskfarm --warm-runs 3 --seeds 1`, once commits waited for [tags](tags.md):

| | 984e075f | e7a445a2 |
|---|---|---|
| Put | 10.9, 11.2, 11.3 | 12.2, 12.8, 12.3 |
| Cold | 4.82, 4.02, 4.57 | 4.30, 5.52, 4.57 |
| Warm | 2.99, 2.72, 3.17 | 2.67, **4.76**, **5.75** |
| A storm of six jobs | 28.0, 25.2, 27.1 | 27.7 |
| A storm of four jobs | | 20.1, 18.8 |
| Finished maps run again in it | 4, 0, 3 | 0, 0, 0 |
| A job after the storm | 2.58, 3.05, 3.32 | 2.63, 3.02, 2.84 |

- A put takes 5 to 10% longer.
- The first warm jobs took about twice as long in three runs of six. Their CPU time was usual, and their maps spent 164 and 320 s storing, against 47 to 72. See below.
- The bed sizes a storm by the calm jobs, so those two runs got a shorter one. Only the first storm can be compared with the old build's.

## The release

The same command, on the release's code:

| | 984e075f | 21ceacd6 |
|---|---|---|
| Put | 10.5, 12.2, 13.1 | 12.7, 12.0, 13.8 |
| Cold | **8.04**, 4.23, 4.30 | 4.10, 4.33, 5.09 |
| Warm | **4.55**, 3.01, 3.01 | 2.86, 2.97, **6.64** |
| A storm of six jobs | 26.7, 28.6 | **49.3**, 29.7 |
| A shorter storm | 17.8 (four jobs) | **31.1** (three) |
| The storm over calm time | 0.91, 1.22, 1.34 | 2.32, 1.38, 1.51 |
| Finished maps run again in it | 5, 2, 1 | 0, 0, 0 |
| A job after the storm | 3.38, 3.00, 2.96 | 3.00, 3.04, 2.91 |

Calm jobs cost the same, and each build had one run with a slow disk. **In two storms of three, the second job took 22.6 s** where it otherwise takes 4, with its maps done after 2.2 s.
That wait was not traced. It ends at about the time that the storm does, so the job may have waited for a sleeping PC: a commit now needs three holders that are present, and their tags.

## The slow first jobs are the machine's disk

Each run put 8 GB, synced, and ran eight jobs, reading `/proc/diskstats` around each.

| | 984e075f | a985d333 |
|---|---|---|
| First job | **12.08, 13.87, 12.22** | 4.20, 4.56, **11.61** |
| Second job | 3.53, 3.94, 3.26 | 2.62, 2.72, **6.79** |
| Median of the other six | 2.51, 2.91, 2.84 | 2.69, 2.92, 2.93 |
| Put | 11.1, 8.1, 8.7 | 8.7, 9.1, 9.2 |

Both builds have slow jobs, and this time the old one had more. In a slow first job the virtual disk took about 440 MB for each second that it was busy, against 1,200 to 1,700 in the others,
and it was sent no more flushes. Why the disk is slow at times can't be seen from inside the machine.
The first guess was that it was still writing what the put had left. That is wrong as far as this machine's own cache goes, which had been synced.

## The first fixes of 0.5.0

`5ae98888` and `b2458fd2` were timed in turn, three times each, on a machine that ran nothing else: the risk job on 5 GB and 60 peers, which shared ten cores.
That draft had the fixes to jobs, rights, the store and workers, and the first ones to types. Every answer was right, and no run stalled.

| Seconds | 0.4.0 | The draft |
|---|---|---|
| Cold | 7.9, 7.0, 6.9 | 7.3, 7.3, 7.0 |
| Calm | 4.5, 5.3, 4.6 | 4.9, 4.9, 4.8 |
| Exodus | 7.1, 7.1, 6.8 | 7.4, 6.4, 6.7 |
| Storm | 5.7, 6.8, 4.8 | 5.5, 5.8, 5.8 |

The calm median is 6% higher, which lies within 0.4.0's own range.

## Most of 0.5.0's fixes

`5ae98888` and `a20fe811` were timed in the same way. Every answer was right, and no run stalled.

| Seconds | 0.4.0 | `a20fe811` |
|---|---|---|
| Cold | 6.9, 7.2, 6.9 | 7.3, 5.9, 6.8 |
| Calm | 4.4, 4.7, 4.8 | 5.2, 4.4, 4.8 |
| Exodus | 6.1, 6.7, 7.0 | 7.1, 5.8, 6.3 |
| Storm | 5.5, 5.5, 5.4 | 6.5, 5.5, 6.3 |

The calm median lies within 0.4.0's range. The storm's is 15% higher, but an hour or two earlier 0.4.0 itself took 5.9 to 6.0 s. A put was not timed.

## The release, 0.5.0

`5ae98888` and `62d28906` were timed in the same way, with the storm's seeds 1, 2 and 3. Each run also did `bench/risk --warm-runs 1`: 8 GB on 12 peers. Every answer was right, and no run stalled.
Later commits change only `sync`'s links and SQL's aliases.

| Seconds | 0.4.0 | `62d28906` |
|---|---|---|
| Put of 8 GB | 11.0, 10.0, 10.1 | **13.5, 14.5, 13.4** |
| Risk job on it, warm | 4.4, 3.2, 3.7 | 3.4, 3.6, 3.4 |
| On 60 peers: cold | 6.8, 6.7, 6.1 | 6.5, 7.9, 6.9 |
| Calm | 4.8, 5.4, 4.9 | 5.2, 4.8, 5.0 |
| Exodus | 7.0, 6.3, 6.9 | 6.5, 5.6, 6.3 |
| Storm | 5.7, 6.2, 5.4 | 5.9, 5.5, 6.2 |

A put takes a third longer. It did at `b2dbfead` too: 13.9, 13.3 and 13.7 s against 10.2, 10.1 and 10.3. Nobody traced it, though the client now does more to judge types and totals. The job's medians lie within 0.4.0's ranges, but for the cold one, which is 0.1 s above.
