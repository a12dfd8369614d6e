# What the Fleet's storms waited for

## The problem

In [the eighth Fleet run](fleet-runs.md) storms took 67 to 93 s, and a calm job 18.8. We read its logs again, second by second.

| Run | What it waited for |
|---|---|
| Storm 1 | Maps until 48 s, with 500 to 670 slow writes under way at once. Then three changes of leader, and reruns that needed rebuilds |
| Storm 2 | 15 s for the last 5% of the maps: slow stores, then rebuilds. Then a change of leader, and the runs that it lost |
| Storm 3 | Its maps were all but done at 17 s. About 4,500 runs then awaited renewal for 20 s, so reduces waited for hundreds of reruns |
| The sixth run's exodus | The leader, which fell to one or two ticks a second. Maps fell to a third of their rate for 6 s, though stores were quick |

## Causes and changes

| Seen in the logs | Cause, by reading | Change |
|---|---|---|
| Four new leaders scheduled nothing for 5 to 9 s | With under half present, the office was taken to be starting up, and the storm's returns prolonged the wait | Peers that left in the last two minutes don't count as usually away, if over a quarter are present |
| 59 writers at one pair of depots, where four is usual | Most pairs were shunned or seemed behind, so all that moved chose alike | A pair with more writers than the mean and one comes last |
| Nearly every very slow pair had a peer that ran tasks | A mapper holds many runs, so it passed for a former depot | A machine's depot is the peer that has been idle longest |
| Renewal stayed near 600 copies a second, on machines a third idle | A target was booked 0.1 s ahead, and ticks came every 0.4 s | In a storm it is booked until the next tick, at half of its link |
| A quarter of a saturated leader went on gatherers' questions | Each wanted run was looked up for each reader | Once a tick |
| A rebuild took 1.2 s alone, and often over 10 under load | About 20 blocks pass through the reader's one I/O thread | Five holders each add up a branch |
| Late rebuilds met one sleeper after another | A sleeper is suspected only after about 2.5 s | A source whose beat is 0.5 s late comes last |
| | Gatherers ignored warnings of sleepers | They heed them, and in a storm a sleeper's runs are listed again |

The [rescue of unread input](rebuild-limit.md) was removed. It passed the disk limit, and had shown no gain.

## In the model

[The Fleet's model](resuming-rebuilds.md), with a span of 25 s. Cells are seconds, and finished maps run again. Each is one run, and differences of 5 s may well be chance.

| Change, by itself | Early exodus | Mid | Late | Calm |
|---|---|---|---|---|
| None | 72; 55 | 72; 199 | 69; 139 | 29.7 |
| Both changes to depots | 73; 36 | 65; 314 | 71; 205 | |
| Renewal's share and booking | 69; 59 | 80; 233 | 65; 174 | |
| Branching rebuilds | 76; 57 | 74; 197 | 65; 118 | |
| Late sources last | 68; 51 | 71; 206 | 65; 129 | |
| All of the changes | 74; 29 | 70; 365 | 70; 257 | 29.0 |

**So the model shows no gain in time, and more reruns in two storms of three,** most of them from the depots. Our guess is that mappers, as depots, spread renewal more widely.
The changes were kept on the evidence of the real logs. The model has no change of leader, no saturated leader, no shared cores and no `FetchPlanner`, so it can't judge most of them. Its last 30 s are reduces, which take five times as long as real ones.
[A closer model](fleet-model.md) later cleared the depots.

On 100 real peers, on a busy machine and with no run of the old code beside it, an exodus took 1.45 times calm, sleepers 0.88 and a storm 1.80. No map ran again.

## What is left

- Rebuilds for reruns are hedged, so each runs twice, and both meet the same sleepers.
- A run whose input has no holder costs far more to lose than another, but is renewed no sooner.
- In an exodus, 7% of the leader goes on offering backups to reserves, and 9% on choosing renewal's targets.

## Waves, before these changes

100 peers on ten cores of an idle machine, the two builds in turn, with seeds 1 to 3. The difference between them is within the spread.

| | Calm, s | Cold, s | Exodus, over calm | Storm, over calm | Maps run again |
|---|---|---|---|---|---|
| `6e4138ed` | 8.9, 7.9, 7.8 | 12.6, 10.0, 10.0 | 1.44, 1.27, 1.25 | 1.77, 1.37, 1.11 | 17 of 456, once |
| `71c722c9` | 8.1, 8.6, 9.0 | 10.0, 11.0, 11.1 | 1.43, 1.35, 1.12 | 1.47, 0.96, 1.11 | 0 |

## Waves, after them

The same bed, in turn, with seeds 1 to 5. Every answer was right.

| | `6e4138ed` | `572fbc7e` |
|---|---|---|
| Cold, s | 11.8, 10.6, 12.8, 16.5, 9.2 | 11.4, 10.5, 9.8, 9.0, 10.6 |
| Calm, s | 8.6, 8.4, 8.7, 11.1, 7.7 | 7.9, 7.6, 7.8, 7.5, 7.5 |
| Exodus, s | 13.2, 10.7, 10.2, 12.3, 11.7 | 10.2, 10.2, 9.7, 9.4, 9.4 |
| Exodus, over calm | 1.55, 1.27, 1.17, 1.11, 1.51 | 1.29, 1.33, 1.24, 1.25, 1.24 |
| Sleepers, over calm | 1.11, 0.96, 0.96, 0.89, 1.08 | 1.01, 1.20, 0.99, 1.05, 1.05 |
| Storm, s | 10.2, 7.9, 8.1, 9.2, 8.6 | 11.3, 9.1, 10.7, 9.3, 8.6 |
| Storm, over calm | 1.20, 0.94, 0.93, 0.83, 1.12 | 1.44, 1.19, 1.36, 1.24, 1.15 |
| Maps run again, of 456 | 27, once | 2, once |

The old build's fourth run waited for its cores, so its ratios are too kind. The calm job and the exodus are shorter with every seed, but the worst exodus still misses 1.25.
The storm is shorter with none, and longer by 1.1 to 2.6 s with three. That may be spread, since the old build's first two seeds gave 1.77 and 1.37 in the table above.
It may also be the price of starting fewer cold workers. We have not timed that change alone.

After a change to the queuing of small jobs, seeds 1 to 3 ran again, in turn. The first build's first calm run was slow, so its ratios are too kind.

| | Calm, s | Exodus, over calm | Sleepers | Storm | Maps run again |
|---|---|---|---|---|---|
| `572fbc7e` | 11.1, 8.2, 8.1 | 0.96, 1.12, 1.15 | 0.90, 1.17, 1.12 | 1.02, 1.00, 1.49 | 0 |
| `cff3577d` | 8.1, 8.1, 8.4 | 1.31, 1.19, 1.42 | 1.16, 1.09, 1.06 | 1.64, 1.15, 1.17 | 21, once |
