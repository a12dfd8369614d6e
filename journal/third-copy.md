# A run's third copy

## The problem

A run crosses the network three times: to two depots, and then piece by piece to its ranges' homes. On the Fleet the cores are the limit, and plain TCP costs 7 CPU s for each GB there.
So we took a third of the traffic for the largest cut that was left. If the gathered pieces counted as the third copy, a run would cross twice.

**It gained 4% of the machines' CPU time, and an exodus ran three times as many maps again. Runs keep three whole copies.**

## Why two crossings can't be as safe

Three whole copies are lost only with three given PCs. A third copy that is spread over hundreds of homes is lost with any one of them, and in an exodus some home always goes.
So when 30% go at once, 9% of the runs are out of reach of a new home, and not 2.7%. Every layout with two crossings has this flaw in some form.

| Layout | Crossings | Lost with | Of a sudden 30% |
|---|---|---|---|
| The writer and two depots, as now | 3 | Those three | 2.7% |
| The writer, one depot, and the homes | 2 | Those two, and any home | 9% |
| The writer, and each range's home with a partner | 2 | The writer, and both of any pair | 27% with 25 pairs, and 30% with more |
| The writer, one depot, and the sum of two runs on a third PC | 2.5 | The first two, and either of two others | 4.6% |

Syncing the pieces changes none of these figures. It would help only a home that restarts, after both whole copies have gone. Nor does it matter whether homes fetch their pieces or the depot forwards them.

## What was built

The second layout, in 24ae1761, with every favour that we could do it:

- While peers leave slowly, the leader's list tells a writer that one depot will do, and a map wins with two copies.
- Once [churn is fast](renewal.md#the-choice), writers make three again, and repair gives every earlier run a third.
- The pieces are not synced, so its gain is an upper bound. Runs of kept state always have three.

## In the model

Single runs. Both builds met the same departures, timed by the calm job of the first.

| Seconds; finished maps run again | Three whole copies | Two, and the pieces |
|---|---|---|
| The Fleet, calm | 22.5; 0 | 19.9; 0 |
| 30% crash | 27.6; 30 | 27.7; 251 |
| 30% sleep | 31.9; 151 | 31.7; 439 |
| Storms 1, 2 and 3 | 43.9, 36.8, 38.9; 7, 398, 221 | 41.9, 37.9, 39.7; 26, 416, 260 |
| An eighth of the night, with its usual churn | 297; 0 | 262; 0 |
| The same, with an exodus in mid-job | 283; 0 | 216; 0 |

**A wrong comparison:** at first each build's storm was timed by its own calm job. The quicker build then met quicker storms, and seemed 5 to 7 s slower in them.

## On the real Fleet

One build after the other, on the same 100 machines.

| | Three whole copies | Two, and the pieces |
|---|---|---|
| Calm, s | 22.3, 20.2 | 23.5, 20.3 |
| Its CPU s/GB: peers; whole machines | 5.4, 5.0; 15.3, 14.2 | 5.2, 4.7; 14.8, 13.6 |
| Cold, s | 42.4 | 40.4 |
| 30% crash: s; maps run again | 34.9; 44 | 32.9; 151 |
| Storm 2, likewise | 84.6; 850 | 71.1; 847 |

**A wrong guess, and the model's too:** that the Fleet's cores go on bytes. [They go on messages](serving-pieces.md#what-a-request-costs-on-real-machines). With one depot for each run, a home reads from both depots of a pair, so it made twice as many requests, of half the size.
That probably undid much of the gain, but it was not measured by itself.

## What would change the choice

The modelled night is held by its disks and uplinks, and gained 12 to 24% with no map run again, since a real exodus takes ten minutes and leaves time to renew. No real bed has confirmed that, and the model overstated the Fleet's gain threefold.
An office that is short of disk speed, and accepts two synced copies of what can be computed again, could have this as a job's option.
