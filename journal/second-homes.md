# Second homes

**Giving every range a second home in a storm gained nothing, and was removed.** The code is in 2de0de82. Copying a range from its home stayed.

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

## What was built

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

## On 1,000 real peers

Storm 2, three times on the same machines. **The runs differ in other ways too,** so they show only that there is no large gain. Every answer was right.

| | Two homes | Two homes | One home |
|---|---|---|---|
| What else differed | The leader fell in the exodus | Other rules for reruns and depots | A fourth copy of costly runs |
| Seconds; maps run again | 83.6; 897 | 55.5; 184 | 46.9; 88 |
| From the first reduce to the last | 38 | 29 | 25 |
| For the later band, from when most of its ranges were whole | 18 | 17 | 16 |
| The last 20 reduces | 5 | 6 | 2.4 |
| Parts that were lost | 0 | 0 | 0 |

**A wrong guess:** that ranges waited for runs mostly because their homes had left. With two homes, nearly all of a band's ranges still waited for the same few reruns. We take those for runs that were lost before anyone had gathered them.
And once runs were renewed promptly, almost none was lost after the exodus. A range that lost its only home was then whole again in about 2 s, so a second had nothing left to save.

The tail was longer with two. Balancing rested, so slow machines kept their ranges, with reduces of 4 to 11 s and others queued behind.

All three runs showed something else. **One band ends 7 s or more after the other,** since each waits for its own last rerun, and the earlier floor's warm peers then stand idle. Two ranges that did cross the trunk took 2.5 and 2.9 s, fetched and reduced.

## What stayed

| Change | Its gain by itself |
|---|---|
| In a storm, an idle warm peer of any floor takes over a range that is whole somewhere and over 2.2 reduces from its end. It crosses the trunk only if that takes less than a reduce | None in the model, below. Its floors are alike |
| Whoever takes another's range in a storm copies it from there. While a reduce waits, a copy under 25 MB/s is overtaken | It works with every run gone (`HandoversTest`). Not timed |
| A reduce that is queued behind a late one is taken back, in a storm, though it wasn't ordered ahead | Not timed |
| Cold workers take others' ranges only where that pays | The first reduces of PCs that had run no map numbered 11 to 20, where they had been 20 to 27. |
| A piece that vanishes is fetched alone | Failed reduces: 0 to 3 in a storm, where there had been 5 to 9. The rest are not traced |
| Parts' own line, and their fourth copy | No part was lost in three storms. Each of the three before had lost one to three, at up to 6 s |

| The model with uneven machines, s; single runs | Storm 1 | 2 | 3 |
|---|---|---|---|
| Two homes | 47.8 | 53.4 | 48.3 |
| Those, and takeovers | 49.0 | 53.1 | 46.8 |
| Takeovers alone, as now | 49.6 | 51.6 | 50.3 |

## What stands in the way

In the best real storm the reduces took 25 s. For the first 17 some rerun that they needed was rebuilding its input, and only 25 to 85 of 130 slots computed.
A warm PC's first reduce took 3.1 s and its later ones 1.4, which is not traced. At those times the 400 reduces are 6 s of every slot.
