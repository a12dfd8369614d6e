# Measuring fairly

Our first comparison with Spark and Hadoop had four faults. All but the second flattered us.

| Fault | How we knew | Now |
|---|---|---|
| Times were whole commands | A client's start is 0.5 s of ours, and 3 to 4 s of cold Spark's or Hadoop's | Submit to commit for all, with the command's time beside it |
| The first job ran on a disk that was busy with the put | At `9217b0b` it took 11.1 s, and its maps spent 622 s storing output against 19 s when warm. After a `sync` and 45 s, at `8bea3a8`: 6.9 s and 25 s | A `sync` and 20 s for every system |
| Calm was measured only before the storms | At `2fddaf1` four of nine storms beat a calm run of 26.4 s, giving a median of 1.03. Over the fastest storm it was 1.48 | The median of jobs before and after |
| Bytes between floors were counted only up to the commit | At 8 GB, 3 MB cross before it and 137 MB after | Both are counted |

One reading of the disks, taken just after nine storms and a deletion, was over six copies. The benchmark now reads them after
every storm, waiting for the deleted outputs to go. In 25 storms it was under six within about a second: 5.5 on 24 peers, and
5.5 to 5.9 on 12.

## What the figures led to

At `9217b0b`, in whole commands, the warm job took 5.1 s against Spark's 8.5: 1.7x, where 2x was wanted, at 12.5 CPU s/GB.
[Storing CSV by column](tables.md) closed the gap. That moves work into the put, so the rivals are now timed on Parquet as
well. It takes Spark from 10.1 s to 7.5, which leaves us at 2.05x. DuckDB on local Parquet beats us, 3.2 s to 3.7.

## Wrong guesses

- **That like machines give like times.** Hadoop's 8 GB command took 74.3 s on one and 97.0 on another. The same Python word count
  cost 208 to 225 CPU s/GB on one quiet machine and 157 on a loaded one. Only ratios from one run deserve much trust.
- **That Spark should use both floors.** It took 136 to 191 s there and sent 2.8 GB across, against 54 s on one floor.
- **That a small storm on two floors predicts a large one.** With 2 GB, seeds 1 and 2 took 1.6 and 1.9 times the calm run. With
  16 GB seed 1 took 2.6 times, and seed 2 stalled. The benchmark then reused the stalled job's output name and died before
  printing what the job had waited for. It now prints that first, and carries on. Six storms at 6 GB didn't bring the stall back.
