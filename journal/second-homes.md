# Second homes

## The problem

In [three real storms](a-real-storm.md) on the Fleet the reduces took 20 to 45 s, where a calm job's take 5. We read each attempt's line in the traces, and sorted the reduces by what their PC had done before.

| Medians, s | Calm | Storm 2 | Storm 2 again | Storm 1 |
|---|---|---|---|---|
| A warm PC's later reduces: fetching; computing | 0; 1.2 | 6.1; 1.2 | 7.3; 1.4 | 1.4; 1.4 |
| A warm PC's first: computing | 1.2 | 1.9 | 2.4 | 2.0 |
| The first on a PC that had run no map: computing | | 4.7 | 4.6 | 6.4 |
| Reduces that came to nothing, beside 400 | 14 | 109 | 113 | 100 |

**Only 25 to 50 of 125 slots were computing.** The rest held reduces that were fetching. A range that has lost its home needs all 9,000 runs, some of which are always being made again. While it waits, its new home may go too.

The job also threw away what it had. Balancing moved ranges as if a new home could gather one in 1.3 s, and the old home then deleted its pieces.
And a piece of a run that a home held itself lay in that stored copy. If the store gave the copy up, the reduce failed, and the home dropped the whole range.

## The design

- **A home serves its pieces.** Another copies a range from it in one request, which needs neither lists nor runs, and reads only the rest from the runs. A copy that stands still, or brings under 5 MB/s, is overtaken.
- **Each range gets a second home** once 90% is mapped, if 0.5% of the peers are going in each second and one went in the last 2 s. The second is warm, and on another machine if it can be. When either goes, the other is copied again.
  A home's ranges share their second, so that fewer pairs of departures lose any. Nothing is copied if each peer would get over 500 MB.
- **Either home reduces.** The leader doesn't know which has every piece. An idle one joins in if the other's attempt is fetching, queued or slow, and a queued attempt is dropped once its rival is under way. Balancing rests meanwhile.
- **A cold worker takes another's range** only if the warm ones need 5 s more, and then only one.
- **A piece that vanishes is fetched alone.**
- **Parts have their own line in repair,** ahead of runs, and a small one gets a fourth copy while peers go fast. The model still lost one with the line alone.

Lost runs are still made again as soon as any home goes, though no range may need them. Otherwise they would pile up until both homes of some range went, and all be wanted at once.

| Not built | Why |
|---|---|
| Two homes from the start, and no renewal of runs | An exodus takes both homes of about one range in seven, and one such range needs every run |
| Copying from the old home in a calm job's moves | Ranges move off slow machines, which are the worst sources. From the runs it takes 0.3 to 1.1 s |
| Homes report which ranges are whole, and only those are ordered | It adds a trip to the leader before each reduce, and stalled fetches are found by their attempts |

## In the model

Single runs, with and without second homes. Both have the rules for cold workers and vanished pieces.

| Seconds | One home | Two |
|---|---|---|
| Storm 1 | 55.8 | 55.5 |
| Storm 2 | 57.2 | 56.9 |

**No gain.** There the reduces take 2.3 s each, and fill the slots from the moment that the exodus's last rerun ends. Its homes gather afresh in a second or two, which real ones didn't.
