# Forecasting a job's end

0.1.0 took maps to be 70% of any job, and scaled the time so far. That was once 2.7 times too long, and a job of 90-second tasks stood at 0% for 86 s.
The aim is an error within 25% once a quarter of the time has passed. [The manual](../docs/nightly.md#when-it-is-late) has today's figures.

## The model

Each phase has a cost in slot time, from finished tasks, from running ones whose progress keeps rising, and from the job's last run, which fades out as the first 15% of the
phase is seen. What is left is dealt to the job's slots in whole tasks, so a last wave of one task counts in full. After two waves the recent pace counts too, since it
leaves out cold workers and takes in time lost to the network. Before any reduce has run, a first run goes by a price for each shuffled record.

## What changed

All are errors in the time left, from `bench/forecast`, one run each, on a machine at a load of 40 to 110. So a difference may be chance.

| Seen | Likely cause | Change | Then |
|---|---|---|---|
| +65% halfway through 72 uneven tasks | The pace was that of about 17 tasks | It is weighed against the mean, and counts for half at 40 tasks | -7%, +12% and +40% in three first runs |
| +181% at a quarter of a word count of 5 s | The price of a script's record, 1 µs, was a guess | 0.4 µs | +39% and +14%, on a job of 20 s |
| +201% as a word count's reduces began | An attempt's first few percent are slow | They count in full only from a quarter on | +58% |

Jobs of a second or two were out by up to 889%: the forecast is renewed every 250 ms, and knows nothing of warming up. The benchmark's jobs were made longer.
One run of the risk job, with the benchmark's reader on the peers' one core, gave a single late reading of +428%. The reader now has cores of its own.

## Misses

- A first run of one wave of silent tasks has no forecast, and stays at 0%. A guess from the time so far would look like knowledge. It is still late once that time alone says so.
- A first run can't know how slow its reducer is until one runs.
- Near the end, a second is a large share of what is left.
- Nothing was measured on real machines, under churn, or at full size.
