# Forecasting a job's end

0.1.0 took maps to be 70% of any job, and scaled the time so far. That was once 2.7 times too long, and a job of 90-second tasks stood at 0% for 86 s.
The aim is an error within 25% once a quarter of the time has passed. [The last section](#the-errors-at-the-end) has today's figures.

## The model

Each phase has a cost in slot time, from finished tasks, from running ones whose progress keeps rising, and from the job's last run, which fades out as the first 15% of the
phase is seen. What is left is dealt to the job's slots in whole tasks, so a last wave of one task counts in full. The recent pace counts more and more over the first two waves, since it
leaves out cold workers and takes in time lost to disks and links. [It goes by bytes](#stores-that-queue). Ranges weigh by their size, and kept runs not at all. Before any reduce has run, a first run goes by a price for each shuffled record and byte.

## What changed

All are errors in the time left, from `bench/forecast`, one run each, on a machine at a load of 40 to 110. So a difference may be chance.

| Seen | Likely cause | Change | Then |
|---|---|---|---|
| +65% halfway through 72 uneven tasks | The pace was that of about 17 tasks | It is weighed against the mean, and counts for half at 40 tasks | -7%, +12% and +40% in three first runs |
| +181% at a quarter of a word count of 5 s | The price of a script's record, 1 µs, was a guess | 0.4 µs | +39% and +14%, on a job of 20 s |
| +201% as a word count's reduces began | An attempt's first few percent are slow | They count in full only from a quarter on | +58% |

Jobs of a second or two were out by up to 889%: the forecast is renewed every 250 ms, and knows nothing of warming up. The benchmark's jobs were made longer.
One run of the risk job, with the benchmark's reader on the peers' one core, gave a single late reading of +428%. The reader now has cores of its own.

## Under churn, and in the Night

`bench/forecast --storm` plays the storm on ten peers. The machine's load was 50 to 130 and far from steady, and workers yield to everything else.

| Seen | Cause | Change | Then |
|---|---|---|---|
| -92% and -93% at a quarter of one wave that reports its progress, in a storm | Most likely a new leader, which took a half-done task to have just begun | The pace counts from the first step of progress that a leader sees | -57% and -39%: the exodus came later |
| 413 s left where about 65 were, in a Night of 100 PCs | Maps that queued to store their output counted as done, and one crawling attempt set the time | The pace is that of winners. A backup's progress counts, and a straggler in mid-phase is taken to get one | At 200 PCs, the maps' end was within 10% from 90 s of their 205 on, with or without an exodus |
| +71% to +143% late in a slow reducer, ten peers on four cores | Not known | The same | -5% to +34%, but not held to four cores |
| -84% as the risk job's reduces began | The price of a record is a quick PC's | It is averaged with what the maps suggest | +271% and +89%. **No better**, and perhaps worse |

First runs in a storm were out by -30, +2 and -12% (uneven tasks); -57, -34 and 0% (one wave); nothing, -49 and +10% (a silent wave); and +5, +15 and +30% (word count).
All of these runs came before one last change: a test showed that the rest of a step was still taken for a whole one after a failover.

## Stores that queue

On the Load bed one job was forecast to have 39 s left, then 2 min 33 s, then 1 min 3 s. `sim --full-size` with that bed's prices does the same, and with disks of 40 MB/s it does worse. A trace of the latter showed why:

| Seconds into the maps | Won | Computed | Won, or sent by tasks that store | The maps were forecast to need | They needed |
|---|---|---|---|---|---|
| 5 | 1% | 7% | 4% | 32 s | 89 s |
| 19 | 10% | 75% | 19% | 176 s | 75 s |
| 38 | 16% | 81% | 40% | 194 s | 56 s |
| 57 | 16% | 81% | 62% | 362 s | 37 s |
| 72 | 33% | 90% | 77% | 110 s | 22 s |

Computing races ahead. Stores share the disks and so end together, and for half a minute nothing wins. The forecast went by computing for two waves and then switched to winners, and both were wrong. Only the bytes rise in a straight line.

The inputs of seven modelled jobs were recorded and replayed through each candidate. The figure is the mean error in the time left in the maps, from a tenth of the phase to nine tenths, and the best of each kind is shown.

| What the pace is a pace of | Mean error | Worst single reading |
|---|---|---|
| Winners, as before | 99% | 900% |
| Computing | 37% | 268% |
| Bytes stored | 22% | 635%, where computing is the limit and long maps store nothing for a while |
| Half of each | 23% | 115% |
| Both, weighed by the tasks that store and compute just now | 21% | 138% |
| **Both, weighed as in the finished tasks' time** | **20%** | **104%** |

The later half of the phase was a better window than three quarters (22%) or all of it. Counting the window's tasks by bytes instead of winners gained 3 points. The job's progress goes by the same blend, so it no longer shows 80% while most of the output is unwritten.

A first run's reduces were priced by the record alone. They now also cost 10 ns a shuffled byte, which is about what the real Load bed's took. The model's runs count no records, so this flatters the table below more than it will help a real job.

Whole first runs, with both changes: the mean and worst error in the time left, and the range of the forecast end. The first seven are the jobs that the choice was made on. The last was played only afterwards.

| `sim --full-size --office calm` with | Took | Before | After |
|---|---|---|---|
| The Load bed's options, from `bench/predict` | 62 s | 52%, 151%; 43 to 139 s | 17%, 43%; 48 to 61 s |
| The same, `--disk-speed 40MB --read-speed 1GB` | 109 s | 204%, 606%; 83 to 578 s | 17%, 38%; 79 to 108 s |
| A fifth of the Fleet | 32 s | 43%, 100%; 25 to 31 s | 14%, 50%; 28 to 35 s |
| `--peers 60 --data 900GB --trunk-gbit 1` | 131 s | 44%, 128%; 100 to 270 s | 15%, 31%; 106 to 133 s |
| `--peers 80 --data 500GB --trunk-gbit 0.4` | 61 s | 49%, 171%; 46 to 148 s | 19%, 38%; 52 to 59 s |
| `--peers 30 --data 200GB --cpu-per-gb 40` | 135 s | 47%, 100%; 70 to 137 s | **41%**, 73%; 92 to 129 s |
| `--peers 24 --cores 4 --data 300GB --port-gbit 0.3` | 161 s | 129%, 431%; 114 to 622 s | **54%**, 65%; 96 to 155 s |
| `--peers 60 --data 600GB --office same --exodus mid` | 96 s | 50%, 305%; 64 to 340 s | **31%**, 80%; 70 to 95 s |

The forecast no longer swings, but it is now too hopeful throughout. With dear computing that is the reduces' price. With narrow ports the cause was not traced. The real Load bed has not been run again.

## Misses

- A first run of one wave of silent tasks has no forecast, and stays at 0%. A guess from the time so far would look like knowledge. It is still late once that time alone says so.
- A first run can't know how slow its reducer is until one runs.
- Near the end, a second is a large share of what is left.
- It expects no departures, and takes slots to be independent. Where ten share a core, the last tasks speed up, and it is far too gloomy.
- The next night at full size, which took 125 s, was forecast at 30, 60 and 90 s to end at 167, 107 and 136.
- Nothing was measured on real machines, or on a quiet one.

## In detail

### Errors of the forecast

This is the error in the time left, in percent, after a quarter, half and three quarters of a job, from `bench/forecast` on ten local peers of a very busy machine. Each cell is one run.
The aim is 25%, and **figures in bold miss it**. It can't foresee an exodus, so under `--storm` it is too hopeful early on. [The journal](forecast.md) has the model.

| Job | First run | Second run | Second run, in a storm |
|---|---|---|---|
| 120 uneven tasks | -6, +2, **-29** | -5, -17, -15 | **-38**, -15, -25 |
| One wave that reports its progress | -1, +2, -2 | 0, 0, +3 | **-39**, -3, +3 |
| One silent wave | **none** | -8, -14, **-28** | **-34**, **-37**, +2 |
| Word count in Python | -9, -14, **+57** | +8, +15, +11 | **-30**, **-62**, **-55** |
| A slow reducer | 0, +16, **+34** | -8, -1, -5 | not run |
| The risk job, all peers on one busy core | **+247**, **+45**, **+271** | **+148**, **+80**, **+89** | not run |

## The errors at the end

In `bench/forecast`, on ten local peers of a very busy machine, a repeated job's forecast was mostly within 25%. It can't foresee departures, so in a storm it was up to 62% too hopeful.
On one overloaded core it was up to 271% too gloomy.

## At full size

The forecast goes by bytes and measured rates, and no longer swings fourfold. But in a first run it is too hopeful throughout. These are simulated.

| Seconds left: forecast, and true | After a quarter | Half | Three quarters |
|---|---|---|---|
| 4,000 PCs and 60 TB | 168, 261 | 106, 171 | 47, 81 |
| A quarter of that | 160, 229 | 114, 169 | 111, 79 |

About 35 s of each error is the reduces and the commit, which a first run can only guess, and the model's runs count no records. A nightly job takes that time from its last run, which the model doesn't give it.

On 1,000 real peers a job of 34 s was said to have 25 minutes left. The same job had last run on a thousandth of the input, and its reduces' time on the clock was multiplied by that. It now counts only if the input has at most doubled. The cause was found by reading, and the run was not repeated.
