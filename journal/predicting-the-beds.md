# Does the office model predict a real run?

Only in part: [the manual](office-model.md#against-real-runs) has the present score. Two designs were tried.

## The first model: one price for a GB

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

### What happened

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

### Why it missed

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

### The job's time fell without the product getting faster

The office's median went from 47 to about 20 minutes in `2fbacf8`. That was the model alone. It had 400
reducers of one core each and made maps wait for the trunk. It now has the scheduler's 2,000 key ranges,
and lets maps run ahead of the shuffle. Given the misses above, the older figure may be nearer the truth.

## The second model: priced by causes

`4d31d1c` gave the job a price for each piece, range, connection, cold PC and tunnelled byte, and made departures
lose work. `--warm` became `--start warm`. It also took the scheduler's rule for floors, under which the office's job
keeps to one. The office's median fell again, to 13 minutes, and again that was the model alone.

### What was fitted

| Number | Where it came from |
|---|---|
| A piece, a range, a worker and cold code | `bench/prices`, on six local peers |
| 88% busy, two thirds before the reduces, a connection and their count, a byte moved | Set with the runs below in view. No measurement of them is on record, so they count as fitted |
| The Fleet's `--cores 0.14`, `--network-cpu 8` and `--disk-speed 50MB`; the local beds' `--disk-speed 1GB` | The same |
| `--core-speed` | Solved for, from one run on each kind of machine |

So these agreements are fits, and prove little:

| Run | Real, s | Model, s |
|---|---|---|
| Open, 16 GB: warm, which set the speed to 1.31; after its put | 6.2; 7.3 | 6.2; 8.6 |
| Open, 8 GB: warm; after its put | 3.7; 5.1 | 3.1; 4.3 |
| Two floors: warm; cold | 9.6; 14.2 | 11.3; 17.0 |
| Fleet of 100: warm, which set the speed to 0.74; cold | 38.5; 82.8 | 38.5; 83.9 |
| Fleet of 1,000: warm; cold | 47.8; 108.8 | 40.2; 86.5 |

`bench/prices` was run again at `6d1a8f6`, on a busy machine. A peer's first four jobs cost 4.45, 0.82, 0.52 and 0.18 s
more than a warm one, where the model has 4.39, 0.79, 0.44 and 0.25. A range cost 37 ms against its 30, and a piece 33 µs
against its 95. We left the prices alone, so that the predictions below would stay those of one model. Pieces are 0.3% of the
office's CPU.

### Predictions, committed before the runs

`c53810a` has these, and said that they would be judged twice: as they stood, and with the cores' speed set again from one run.

| Bed | Cold, s | Warm, s | Storms, s |
|---|---|---|---|
| Two floors | 17.0 | 11.3 | Two jobs, span 26.6 s, seeds 1 to 9: 44.8, 49.2, 30.5, 39.1, 28.2, 24.8, 46.9, 33.9, 25.0 |
| Fleet, 100 peers | 83.9 | 38.5 | |
| Fleet, 300 peers | 83.9 | 38.7 | Span 40 s, early, mid and late: 151.0, 115.4, 83.1 |
| Fleet, 1,000 peers | 86.5 | 40.2 | The same: 155.5, 127.5, 96.5 |

**As they stood, they mostly missed, because the machines had changed.** The local host had become 1.8 times as fast on the
same job: Two floors took 13.3 s restarted and 7.7 s warm, so the model was 28% and 47% long. The Fleet's machines were
first two to three times as fast, with 100 peers at 27.2 and 14.1 s and 1,000 at 44.9 and 27.4. An hour later they were
slower, and 1,000 peers took 61.4 s cold and 39.0 s warm. That the last is within 3% of the prediction is luck.

The storms of two jobs on Two floors had been run at `4d31d1c`, and we knew their times, but nothing in the model was changed
for them. They took 51.8, 35.0, 29.6, 40.7, 45.4, 29.8, 49.4, 59.3 and 37.0 s. Five seeds are within 25%, and the median is 17% short.

**With the speed set again,** they are the manual's table. The rest of this page is explanation after the fact.

### Two floors

The speed of 2.33 came from Open, at 4.4 CPU s/GB. The same warm job on Two floors, a quarter of an hour later and through
capped links, cost 5.8. We don't know how much of that is the links and how much the host. It makes the speed 1.77:

| | Warm | After its put | Restarted | Storms of three jobs, seeds 1 to 9 | Median |
|---|---|---|---|---|---|
| Real, at `5f14221` | 7.7 | 11.7 | 13.3 | 44.0, 35.7, 33.7, 37.6, 49.8, 36.5, 50.6, 53.4, 45.9 | 44.0 |
| Predicted, at 2.33 | 6.8 | 8.1 | 9.5 | 57.3, 63.8, 23.0, 37.9, 27.0, 21.8, 50.7, 34.7, 22.4 | 34.7 |
| At 1.77 | 8.5 | 10.6 | 12.6 | 68.5, 41.1, 33.5, 43.2, 36.5, 27.2, 70.0, 47.1, 29.9 | 41.1 |

That explains the calm runs and the storms' median, but not single seeds: two are within 25% at one speed, and four at the other.

- **Late seeds come out short.** A job that is a little too quick ends before the exodus, and so misses most of the storm.
  Real storms are also timed on whole commands, which adds half a second a job.
- **Early seeds come out long.** The model plays one job, so each of the three meets a fresh store. In seed 1 it rebuilt 7.8 GB
  for the second job and 11.7 for the third, where real peers keep what they have rebuilt and repaired.
- **It never changes floors.** In seed 2 the exodus left its floor with 5 PCs and the other with 9, and the third job waited
  for the trunk: 49.6 s, against the real 13.1.

The office's job starts after the exodus and is alone in its night, so these three should matter less there.

### The Fleet

The final runs, at `fb986b8`, fell in a slow hour. With the speed set to 0.97 by 100 warm peers, all eight other rows are within 25%.
The mid storm's row is the mean of 84.3 and 67.7 s, and the first of those alone would be a miss, at -26%. The run with power loss and a cut
was not predicted.

The runs of an hour before, on faster machines, were a miss. Set by 100 peers, the model gave 1,000 nearly the same time, 15.4 s against the real 27.4. CPU is not the cause this time:
the machines spent 12 to 13 CPU s/GB at one size and 14 to 15 at the other. The 12 s are in the job's timeline:

| | Model | Real, at `a65a868` |
|---|---|---|
| The trunk starts to carry the shuffle | At once | After 6 s |
| It is full for | 11 s, with a shuffle of 26 GB | 12 s, with 29.3 GB |
| From then to the commit | 4 s | 9 s: reduces take 2 s, and the slowest 5 |

The scheduler's trial on one floor, of up to 5 s, and its holding back of news, 2 s at this size, would account for the first row.
Neither applies much to 100 peers. We didn't add them: they could have been checked only on the run that suggested them, and 12 s
is under 2% of the office's job.

Slower cores hide much of that, since the trunk then catches up while the maps run: in the final runs the gap was 7 s.

Before the final 100-peer run existed, we set the speed from the warm 1,000-peer job. That puts the delays into slower cores, and
overprices starting and warming a worker: the cold job and the three storms came out 34 to 52% long. The manual keeps to the
rule that was committed beforehand, the smallest Fleet. But the score does depend on which run sets the speed.

The model's leader never leaves, and a real storm's time can hang on that. At `a65a868` a mid storm took 164.3 s, six times the
calm job, with three changes of leader. No setting of the model would have said so.

## The office, run again

Seed 1 had been used to tune the store, so the table moved to seed 601. It was made at `946039f`, and again at `6d1a8f6` after a
change in repair. No median moved by a minute, and no day's mean traffic by more than 0.2 TB.

One unbroken run of `same`, with seed 602 at `946039f`, met all of its first 514 nights before we stopped it for lack of time. It would
probably not have met 1,000. The history grows to 110 TB by then, and runs that start with 100 TB or more miss nights: the job's
one floor has no room for its shuffle. The scheduler could weigh free disk when it chooses floors. That is not built.
