# From 25 minutes to 21

All figures are simulated: single nights of `sim --full-size` with seed 1. This follows [the company's first charged night](company-night.md), and uses its two throwaway probes.

## The problem

The company's night took 1,514 s at `a705a2cd`, where the target is 1,200. The last entry blamed the leader, which was 91% busy, and named three things to make cheaper.
**That was the wrong guess.** Those three gave little. Two larger losses were links that stood empty or were flooded, and both showed in the gauges that each night prints.

| Phase | Before | After | What it waited for before |
|---|---|---|---|
| Until the first maps | 55 s | 30 s | A fixed watch of 45 s, with the leader half idle |
| Maps | 1,040 s | 935 to 960 s | Site links held to 60%; renewals; the leader |
| Reduces | 380 s | 215 to 240 s | 4,000 ranges being fetched again at once |
| Commit | 38 s | 33 s | The leader |

## Site links at 60%

In the last third of the maps both buildings' links stood at 57 to 60%, while disks and cores emptied. That is `Trunk.LEAST_OF_PEAK`, the lowest that a queue can push a link's measured speed.
The queue was real, but it was on the floors' links, which gathering fills, and which every round trip between sites crosses too. So the leader slowed the wrong link, and the queue never went.

All round trips between two sites share their link. So if even a few find no queue at all, it has none, and its stated speed now stands. A speed that nobody stated is still found by the majority.

| A tenth of the company, with 16 floors in each site | Mapped at 630 s | At 900 s |
|---|---|---|
| Before | 72.0% | 91.2% |
| More in hand for a site that has stopped filling, and less for one that hasn't | Not noted | 92.0% |
| **The stated speed stands** | 75.7% | 94.9% |
| That, and more in hand for all | 74.4% | Stopped |

Keeping more in hand has now failed three times. The pacer was the limit each time. When every floor is full no round trip is clear, and the link still dips for some seconds.

## Ranges that left their homes

A reduce takes 45 s there, and a home has six. Any idle peer could take one, and the balancer moved more, each as if it had a port to itself. But a range is 1.6 GB from all 16 floors, whose links carry 23 ranges a second in all.
4,300 reduces were fetching at once, and the last took 214 s to get what their homes had had all along.

- `Regathering` books those links. The balancer gets half a second of them in each round, and a peer takes a range only if it arrives before its home would begin it.
- Laptops were never homes, since they report no room. So a fifth of the slots began with a fetch. They now get a range for each slot.
- With only the booking and the laptops, the reduces took 240 s. The last were on laptops that had fetched four ranges at once and queued them. Two rules against that followed. **Neither showed a gain:** the reduces took 215 to 240 s in all four nights.

Zones of one floor have no such links, so the Fleet and the Night decide as before.

## Renewals

The second building's PCs join when their people go, fall asleep, and are woken. That is 0.5% of the PCs in ten seconds, which passed for an exodus, so every run that lost a holder was copied again.
Large runs now stay at two copies while the office is growing. Repair took 10.0 TB of the disks' time before, and takes 2.2. One finished map ran again, where none had.

## The leader

| Change | Its cost to the thread before | After |
|---|---|---|
| A reduce uses one answer on where to store for up to 8 chunks, while they arrive within 5 s | Over 38 s in the reduces | 15 s |
| Homes that can spare a range are kept in a queue | Over 28 s in the reduces | 7 s |
| A winner's rivals are found by one split, not by comparing all 9,000 maps with it | 3%, in actions of 0.2 s | Under 1% |
| Heartbeats come 1,000 times a second in all, while the job has minutes to go | 16% | 13%, with a fifth more maps ending |
| Writers' lists are looked at less often | 2.8% | 2.9%: no gain, as the cost is in the lists that change |
| The ledger is audited once, by the commit's record | 3.8 s | 1.0 s |
| The survey runs four times as fast during the watch, which is halved among 10,000 PCs | | 25 s sooner |

Placements that come with the order had gone stale in long queues. An answer that has just worked can't. These rows were not timed one by one: a night takes 25 minutes to play.

## Results

| Night | Commit | Result | Before, at `a705a2cd` | Target |
|---|---|---|---|---|
| The company | `fd992449` | **1,251 s** | 1,514 s | 1,200 s |
| The same, on three slightly earlier builds | | 1,239, 1,254 and 1,228 s | | |
| The office | `f136fd1a` | **369 s** | 358 s | 330 s |
| The same, replayed with the probes and a cached evening | `f136fd1a` | **400 s** | | |
| The office, woken | `f136fd1a` | **356 s** | Not played; 407 s on an earlier draft | 280 s |
| A twentieth's next night | `fd992449`; `305441e2` | **181; 199 s** | 182 s | 180 s |
| 20 coarse nights with a site dark | `f136fd1a` | All on time, at **4.34** copies | 4.33 on an earlier draft | 4.25 |
| The same with a floor dark | `305441e2` | All on time, at 4.08 | | |

The company's night plays in 20 minutes and 14 GB of heap, where the target is 15 minutes.
The builds of those rows had `063d5873`, which moved too many ranges on the real Load bed. No night was played again without it.

| An exodus at a quarter of the office, over its calm night, at `f136fd1a` | Early | Mid | Late |
|---|---|---|---|
| Seed 1 | 1.07 | 1.07 | 1.02 |
| Seed 2 | 1.08 | 1.08 | 1.06 |
| Seed 3 | 1.12 | 1.10 | 1.04 |

**The whole office gained nothing, though a quarter of it gained 19 s.** Its maps are 3 points further on at 240 s, and the tail gives that back: maps of 5 GB still compute for up to 98 s on crowded disks.
In the replay, two maps also had to run again during the reduces, one after the other, which cost 60 s. Why their runs were wanted under ordinary churn was not traced, and that should come first.

## What stands in the way

- **The company's last reduces.** Nearly all have ended at 1,170 s. The rest are late starts, some after a lost home or a map that ran again, and each costs a fetch and 45 s. Smaller ranges would shorten that, at the price of more pieces.
- **The leader is still 92% busy,** and the target is 60%. In the maps its profile is flat: 34% to choose and describe 19 million splits, 30% for messages, of which half is those descriptions, and 20% for reviews. Each chunk needs its own key, so the descriptions can't shrink much. [PCs would have to describe their own chunks](company-night.md#why-chunks-are-still-not-dealt-in-groups).
- **Its longest action is the commit's record, at 4.5 s,** and the target is 0.2. Half of that packs 10,000 manifests, which it has done once before for the tags. The rest is an audit and three passes over 590,000 chunks. Slicing it means building replicated state over several records, which was not begun.
- The commit's other 28 s are tags. They could be written as each part wins.
- Disks, floors' links and sites' links each need 600 to 700 s of the maps' 935.
