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
