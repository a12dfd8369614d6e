# Does the office model predict a real run?

The model's job is a flow of bytes through cores, disks and links. To test it, it was taught to describe
the benchmarks' beds, and these predictions were committed before any Fleet run had been made. One older
Two floors run was known: 26.1 s cold and 15.5 s warm. No constant comes from either bed.

| Bed | `deskfarm sim --office calm --nights 1` with | Cold, s | `--warm`, s |
|---|---|---|---|
| Two floors | `--peers 24 --cores 1 --data 16GB --trunk-gbit 0.12 --disk-speed 1GB` | 17.4 | 14.9 |
| Fleet | `--peers 1000 --cores 0.2 --data 200GB --chunks 9000 --trunk-gbit 5` | 29.3 | 16.9 |

Claims were then stored as tables, which changed three constants: compression to 4.2, the shuffle to 0.13
and a GB to 9 CPU seconds. The predictions were made again, still before seeing any newer run:

| Bed | Cold, s | `--warm`, s |
|---|---|---|
| Two floors | 15.2 | 12.1 |
| Fleet | 27.6 | 14.6 |

## What happened

| Run | Predicted, s | Real, s | Within 25%? |
|---|---|---|---|
| Two floors, 16 GB, warm, before tables; known beforehand | 14.9 | 15.5 | Yes |
| The same, cold | 17.4 | 26.1 | No |
| Two floors, 8 GB, warm, at f8314b8, on an overloaded machine | 6.0 | 7.8, 7.6 | Yes, just |
| The same, cold | 8.6 | 13.6 | No |
| Fleet, 1,000 peers, cold | 27.6 | 278 | No |
| A later run, which kept to one floor | 27.6 | 217.5 | No |
| The same bed, warm | 14.6 | 192.1 | No |
| Fleet of 100 peers, 20 GB, cold | 21.6 | 85.2 | No |
| The same, warm | 9.3 | 47.5, 55.0 | No |

The runs of 8 GB and of 100 peers were not sizes that we had predicted. Their predictions came afterwards
from the same model, unchanged.

## Why it misses

- **CPU is the largest part of the first Fleet run's gap that we can name.** The model took 9 CPU seconds a GB and 2.5 for each PC to warm up,
  which is 21.5 a GB there. The Fleet spent 102: 30 in its workers and 72 in its peers, which ran on the
  quick compiler alone. Given that one figure (`--warm --cpu-per-gb 102`), the model says 106 s.
- **The peers didn't get their cores.** Tunnels took 10 to 45% of a machine, and its host 8 to 20%. With
  `--cores 0.14` as well, the model says 152 s. Both of these are explanations after the fact.
- **The rest is outside the model.** The leader was swamped and changed five times in that run. The
  model's leader costs nothing and never leaves. We have not shown that this makes up the other 126 s.
- **The 100 peers ran on one floor,** because of a fault in measuring the trunk, and spent 53 CPU seconds
  a GB when cold. Told both, the model says 110 s against 85, so it doesn't fit that run either.
- **A cold job on Two floors** is a third slower than predicted. On the Open bed a first job lost its time
  in storing map output, on a disk still busy with the put. The model has no such thing. We didn't check
  that the cause is the same here.

Our wrong guess was that CPU for each GB is a property of the job. With 200 MB for each peer it is mostly
a property of the peer: its connections, its requests and its cold code. We did not add such terms, since
they could only have been fitted to the one run that they would then explain.

## The job's time fell without the product getting faster

The office's median went from 47 to about 20 minutes in `2fbacf8`. That was the model alone. It had 400
reducers of one core each and made maps wait for the trunk. It now has the scheduler's 2,000 key ranges,
and lets maps run ahead of the shuffle. Given the misses above, the older figure may be nearer the truth.

## Predictions for the release's runs

`4d31d1c` priced the job by its causes. These figures come from that model, as of `58e09cd`, and were
committed before the release's runs of Two floors and the Fleet were made. `bench/predict` has the options.

| Bed | Core speed | Cold, s | Warm, s | Storms, s |
|---|---|---|---|---|
| Two floors, 16 GB | 1.31 | 17.0 | 11.3 | Two jobs, span 26.6 s, seeds 1 to 9: 44.8, 49.2, 30.5, 39.1, 28.2, 24.8, 46.9, 33.9, 25.0 |
| Fleet, 100 peers | 0.74 | 83.9 | 38.5 | |
| Fleet, 300 peers | 0.74 | 83.9 | 38.7 | Span 40 s, early, mid and late: 151.0, 115.4, 83.1 |
| Fleet, 1,000 peers | 0.74 | 86.5 | 40.2 | The same: 155.5, 127.5, 96.5 |

The hosts' speed drifts. So the runs will be judged twice: against these figures, and against the same model
with the cores' speed set again from one run, Open warm or the smallest Fleet warm, and the storms' real spans.
