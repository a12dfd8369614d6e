# What a job still waited for in a storm

This follows the end of [the wait for naps](lost-runs.md), and of a commit that needed every holder at once.

## Method

The risk job, of 10 GB and 456 maps, ran on 100 local peers that shared 10 cores. In an **exodus** 30% crash during the job's second quarter, and **sleepers** sleep instead. A **storm** squeezes a bad hour into the job.
A throw-away patch had the leader log its attempts by stage twice a second, beside the cores' load. Every job had the calm one's output digest.

Each figure is one job on a busy machine. **Ratios flatter later jobs:** calm is the median of a cluster's second to fourth jobs, 16 to 18 s, but its tenth takes 12 to 14. Gaps under 15% mean little.

## The bed was wrong first

28 sleepers that were due between 5 and 9 s all fell asleep at about 15 s, within half a second. `local churn` read every process on the machine twice for each event, on a hundredth of the cores, and caught up only when the job let go of them.
So a wave could miss the job, or take three holders at once. Release 0.3.0 took only 1.10, 1.24 and 2.53 times calm in our one run of the three waves, where others had measured 6 to over 8.

The player now follows one peer's descendants. It still runs 1 to 3 s late, and bunches some events. Compare releases with the same player.

## The waits

| What the log showed | Cost | Change | By itself |
|---|---|---|---|
| 30 to 55 maps stood in their stores, and the cores were half idle, until sleepers were suspected after 2.25 s | 2 to 3 s | `SilenceLimit` | Below |
| The last map and its backup were both on sleepers | 3.5 s | An attempt whose rivals all sleep counts as having no backup | Not timed |
| The last map's host was asleep, and the cores idle | 1.5 s | Near a phase's end, two missed beats earn a backup | Not timed |
| The last maps fetched for 5 s | 2.5 s | A chunk whose holders all sleep gets a recipe at once | One such fetch recurred, so that was not the only cause. It was not traced |
| After a change of leader, 12 stores stood still for 10 s | 5 s | Busy peers are warned of the seats that a new leader doesn't wait for. We found that by reading | Two jobs under sleepers that lost their leader: 28.3 s before, 17.8 after, of different seeds |
| Four of seven seats slept before one was replaced | The whole nap | A silent seat is replaced sooner | 1 of 8 waves before, 0 of 12 after |

### How soon to suspect

Patience had grown with the office's size, to 2 s from 100 peers on. In calm jobs the latest live heartbeat was 0.54 to 0.73 s late. A fixed limit was tried on one cluster, each time straight after the old one.

| Seconds | 2 s | 0.75 s |
|---|---|---|
| Sleepers 2 | 18.1 | 16.0 |
| Sleepers 3 | 18.3 | 15.4 |
| Storm 1, which changed leader only in the first | 22.0 | 17.5 |
| Calm | 15.9 | 14.2 |

In storms many beats were over a second late, so the limit follows them: three beats at least, and never more than before. It moves by 0.1 s at most for each late beat. Going by the worst, as eviction does, one waking sleeper would set it.
From 750 peers on, three beats are over 2 s, so nothing changes there.

## Where it stands

With default options and the new limit, over calm. Some of these ran before the warning about seats.

| Wave | Each job | Maps run again, of 456 |
|---|---|---|
| Exodus | 0.82, 1.17, 1.25 | 0 to 4 |
| Sleepers | 0.92, 0.98, 0.99, 1.01, 1.01, 1.07, 1.09; and 1.60, which showed that fault | 0 to 17 |
| Storms | 0.83, 0.86, 1.05, 1.41, 1.46, 1.62 | 0 to 9 |
| Churn without an exodus | 1.01 | 0 |

In the slow storms the cores are now full: they take 240 to 260 CPU seconds, against 160. [Renewing runs](renewal.md) accounts for 35 to 50 of those. We put the rest down to gathering again and to peers that have just started, but have no profile.
What idleness remains is a new leader's wait of over 2 s for sleepers that never come, and rebuilds that start again whenever one of their sources leaves.

## Against 0.3.0, on a quiet machine

`ea768c76` and `341b8032` ran in turn on 32 AMD EPYC cores, two beds at once, each of 100 peers, 10 cores and 10 GB. Every answer had the calm one's lines.

| | 0.3.0 | New, seeds 1 to 6 |
|---|---|---|
| Calm, s | 16.1, 17.4, 15.6, 14.2, 16.2, 15.6 | 17.7, 17.5, 16.9, 18.6, 16.7, 16.9 |
| Cold, s | 29 to 47 | 31 to 44 |
| Exodus, over calm | 1.40, 1.11 (seeds 1 and 6) | 1.13, 0.94, 1.16, 1.34, 1.02, 1.03; 0 to 16 maps of 456 ran again |
| Sleepers | 6.35, 6.42 (seeds 2 and 4) | 0.92, 1.01, 0.97, 0.93, 0.96, 0.94; none ran again |
| Storm | 1.38, 6.88 (seeds 3 and 5) | 1.20, 1.15, 1.17, 1.02, 1.27, 1.22; one at most |

So the stalls had gone, and a calm job was 8% slower, which flatters the new ratios by as much. Later shapes also ran on warmer JVMs than the calm ones, and 0.3.0's player ran up to 10 s late.
