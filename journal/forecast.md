# Forecasting a job's end

0.1.0 took maps to be 70% of any job, and scaled the time so far. That was once 2.7 times too long, and a job of 90-second tasks stood at 0% for 86 s.
The aim is an error within 25% once a quarter of the time has passed. [The last section](#the-errors-at-the-end) has today's figures.

## The model

Each phase has a cost in slot time, from finished tasks, from running ones whose progress keeps rising, and from the job's last run, which fades out as the first 15% of the
phase is seen. What is left is dealt to the job's slots in whole tasks, so a last wave of one task counts in full. After two waves the recent pace of winners counts too, since it
leaves out cold workers and takes in time lost to the network. Ranges weigh by their size, and kept runs not at all. Before any reduce has run, a first run goes by a price for each shuffled record.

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

## Misses

- A first run of one wave of silent tasks has no forecast, and stays at 0%. A guess from the time so far would look like knowledge. It is still late once that time alone says so.
- A first run can't know how slow its reducer is until one runs.
- Near the end, a second is a large share of what is left.
- It expects no departures, and takes slots to be independent. Where ten share a core, the last tasks speed up, and it is far too gloomy.
- The Night's runs count no records, so a first run there has no forecast for its reduces. The next night at full size, which took 125 s, was forecast at 30, 60 and 90 s to end at 167, 107 and 136.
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
