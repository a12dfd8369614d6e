# One real storm, second by second

## The problem

On the Fleet a calm job took 21 s and storm 2 took 85 to 100. The model gave 30 to 40, and [a design that won there](healing-shelves.md) had stalled real peers. No leader's log had ever been kept.
So the leader now says once a second what a job and repair are at, and each peer how long its attempts, rebuilds and copies took. `JAVA_TOOL_OPTIONS=-Dorg.slf4j.simpleLogger.log.org.deskfarm=debug` turns that on.

## The trace

This storm took 84.6 s. 850 maps ran again, and repair copied 88 GB. The exodus lasts from 10 s to 20, and after it 2% of those present still go in each second.

| Seconds | What the job waited for | Cores idle, % |
|---|---|---|
| 0 to 16 | Maps, at nearly their calm rate | 3 to 6 |
| 16 to 26 | The last tenth of the maps, beside 650 reruns. One store in ten took over 3.6 s | 6 to 9 |
| 26 to 38 | **The last 60 maps,** so no reduce could start. A rebuild took 5 to 9 s, 15 could run at once, and up to 55 reruns were ahead in the queue. Third copies took 2 to 3 GB/s meanwhile | 14 to 31 |
| 38 to 57 | Two changes of leader. Each successor ticked once a second, renewed nothing for 4.5 s, and took up to 3,700 runs for lost whose holders were present | 34 to 56 |
| 57 to 69 | The 92 runs that had really been lost meanwhile, and again their rebuilds | 24 to 35 |
| 69 to 83 | Reduces on **cold workers, at 5 to 11 s each,** with others queued behind them. A warm peer gathered a range afresh in 1 to 2 s, and reduced it in 1.2 | 44 to 60 |

| Suspect | Verdict |
|---|---|
| Repair copies input, or comes in bursts after a change of leader | No. Nearly all was runs: 81 GB of copies, of which 2% go in a second |
| Renewals queue at the depots | **Yes.** Every depot had its eleven orders, mostly for third copies. Up to 950 last copies waited at the leader, then 0.5 to 1.6 s at the depot, and then took 0.4 to 1.4 |
| Starved peers are suspected | Hardly: 17 of 193 suspects answered again. But a real sleeper held its streams for 2.5 s, and at any moment one peer in 80 was such a one |
| Reruns wait for slots or for the leader | Not mainly: 200 to 400 were under way. Each asked the leader where its input was, and 447 attempts, mostly backups, came to nothing |
| Racing rebuilds | **They took 5.4 s even in an exodus that had ended.** 36 handshakes and 210 MB go through one thread of the reader |
| Restarts | Real, but flat. On one machine's ten peers, compiling was 11% of their CPU, handshakes 9 and starting 3 |

## What changed

| Change | Why |
|---|---|
| A depot has 8 MB of third copies on order, and not 30 | A last copy starts at once, and the maps keep the cores |
| Renewed copies go to the depots in turn | Ranking a sample of the office for each was a fifth of the modelled leader's time |
| A run whose input has no holder gets a fourth copy, and is urgent at two | Only one run in 15 is such, and losing it costs ten times as much |
| A new leader renews at once what the log shows to be short, and takes no run for lost whose holder has greeted it | |
| A rebuild is a sum, which turns to a spare block without asking the leader | It spreads the reader's work. **It lost, and was taken out** |
| Reruns leave a quarter of the rebuilds to first maps, and there is one rebuild for five slots at least | Every range waits for a first map, and only those that moved for a rerun |
| Only the last 24 reruns have backups. A rerun's order names its input's holders | |
| While peers are falling asleep, a beat that is 0.75 s late is suspect, unless live beats are as late | It was 2 s |
| Once no map is pending, a cold peer counts as having 5 s of reduces already | |

## The model

A restarted peer had a warm worker, and starts and handshakes were free. Charging for those took storm 2 from 30.1 s only to 31.4. **The leader's speed mattered far more:** at half speed, with a leader killed and two more lost, it took 43 s, and at a quarter, with six lost, 59.
A bed's leader now has half of a core, and a successor begins five times slower still. At the Fleet's prices, these are single runs in which the leader falls only where that is said.

| Seconds; maps run again | Storm 1 | 2 | 5, leader killed at 16 s | 8, likewise |
|---|---|---|---|---|
| Before | 50; 2 | 45; 374 | 60; 529 | 58; 519 |
| Most of the changes, with races and one third copy at a time | 53; 61 | 46; 562 | 73; 763 | 64; 816 |
| With two | 52; 11 | 50; 552 | 67; 635 | 65; 733 |
| With sums, depots in turn and one | 57; 28 | 49; 561 | 56; 605 | 66; 766 |
| With eleven | 54; 0 | 55; 367 | 60; 463 | 63; 553 |

**So the model shows no gain, and perhaps a loss.** Any change moves a storm by 4 s. Its rebuilds have no thread to pass through, its readers never wait for a sleeper, and its stores never queue. The changes rest on the real trace.
It does show where the floor is. At its prices a storm of 45 s costs about 7,200 CPU s, where the calm job costs 3,000: 1,300 for restarts, 1,150 for renewal, 650 for cold workers, 650 for reruns and rebuilds, and 400 for gathering again. That is 42 s of these machines.

Six reruns queued on each slot gained nothing there either: six storms under a slow leader took 44.6 s against 43.7. The first real trace had no such queue, but the second had.

**A hole that this uncovered.** Under leaders that each last 1.5 s, one seed in twelve never ran a lost map again, and two in five did once other changes had shifted the timing. Each leader listed the same sleepers, and fell before a reader had given up on them.
Their absence is now logged as soon as a run has been out of reach for 0.3 s. All of 16 seeds pass.

## On real peers again

The second run had all of those changes but the last, and others' changes to leases, successors and workers. Its machines were others, with a calm job of 20.4 s. Each figure is one run, so none can be laid to one change.

| | First run | Second |
|---|---|---|
| Storm 2: seconds; maps run again; repair, GB | 84.6; 850; 88 | 79.5; 1,106; 83 |
| Its leaders fell at | 38 and 48 s | 17 and 28 s, the first in the exodus |
| 99% was mapped at | 26 s | 17 s |
| A copy's wait at its depot from 15 to 25 s, median | 0.5 s | 3 ms |
| A rebuild that ended with its chunk, medians of each 5 s | **Raced: 3 to 6 s** | **Summed: 4 to 17 s** |
| Suspects that answered again | 17 of 193 | 34 of 209 |
| 30% crash: seconds; maps run again | 34.9; 44 | 29.6; 175 |
| Storm 1 | Not run | 69.0; 135; 78 |

**The storm was not cured.** Fewer third copies bought an earlier end of the maps, and more reruns. What it waited for next:

| Seen | Change |
|---|---|
| Sums held every turn at rebuilding from 25 s to 55. They took 7 s even after the 30% crash had ended | **A wrong guess:** that the reader's one thread was the limit. Races are back, and the sums are in f298e837 |
| A successor ticked one to three times a second for 20 s. 400 reruns were due with 100 under way, and 2,000 last copies queued | Up to four reruns for each warm slot, and four times as many last copies in a tick |
| It ordered almost no third copies, though depots took a copy in 0.2 s | Their 8 MB is for each 125 ms that the last tick took |
| Cold workers took up to 16 s over their first rerun, with others queued behind | A rerun waits 4 s for a warm peer |

**A mistake:** depots in turn always kept off a run's switch. On a floor with two PCs off its one large switch, those two then took every copy, and `NightTest` took 3.1 rooflines, against 2.1 once that was mended. Ranking a sample had hidden the fault by seldom meeting them.
Switching four other changes off showed nothing, and the queue of last copies in the trace showed it at once. Renewal now follows the writers' rule.

**A false alarm in a small office.** Calm jobs on 40 peers repaired up to 4 GB. By reading, one PC that missed its beats counted as fast churn. It now does so only once its session has ended.

## A third run: no gain

It had all but the third copies for each tick, on the second run's machines. **Storm 2 took 85.8 s,** with 960 maps run again, 81 GB of repair, and one change of leader, at 36 s. So the three builds took 84.6, 79.5 and 85.8, and no gain has been shown.

| Seconds | What the job waited for |
|---|---|
| 15 to 34 | The last tenth of the maps, beside 680 reruns. The first leader ticked only two to four times a second, where the first run's ticked six to eight; we don't know whether that was its machine or these changes |
| 34 to 49 | The change of leader, and the last three maps |
| 49 to 70 | Lost runs. **6,000 runs stayed at two copies from 24 s to 60,** so about ten were lost in each second, and every range that had moved waited for one. Races took 2 to 8 s |
| 70 to 79 | The last reduces |
| 79 to 85 | A lost part, and its reduce again |

**Rationing third copies may be a loss.** It ended the waits at the depots, but more maps ran again in all three real runs that can be compared, as the model had said. The first run's 2 to 3 GB/s of third copies had cleared their queue by 36 s.
Parts share that queue, and reduces ran again in the storms that had the ration, and not in the first. Today's ration grows with the leader's tick, up to six copies for each depot where there were eleven, and has not met a real storm.

## What stands in the way

1. **All renewal passes through a leader that is slow just when it is needed.** A copy takes 0.2 s, and its order, report and record a second or more. A successor needs 20 to 30 s to reach five ticks a second.
2. **A rebuild takes 3 to 8 s,** where its bytes need 2. Nearly all long waits in sums were of sources for their reader, so the slowest of 32 busy machines set the pace. Races were not traced.
3. **Reduces take 20 to 30 s, against 6.** A range that has moved needs every run, and some are always being made again.
4. **The cores.** By the model's prices a storm is over twice a calm job's work, so the target of 1.4 times calm needs cheaper restarts and copies as well as less waiting.

## What to try next

[What came of these](renewing-ahead.md): the first was not built, and the ration of third copies has gone.

| Design | Why |
|---|---|
| **Renew a depot, and not a run.** The leader orders the new depot of a pair to fetch all of the job's runs from its partner, and logs them in a few batches | One order for 180 runs, and a connection that is open. It outlasts the leader, and needs no pings between holders, which stalled the last design. A hundred peers' departures then cost the leader hundreds of orders, and not 30,000 |
| Parts get a queue of their own, ahead of runs | A small change, and a lost part cost 6 s |
| Once the maps are done, give each open range a second home, which copies from the first | 67 MB from one peer needs no run and no listing, so a home's departure no longer waits for reruns. Runs could then be renewed less as ranges end. A third to a half of the cores are idle by then |
| Judge a design by several real storms, with the leader's falls at fixed times | When it fell made more difference than any change here |
