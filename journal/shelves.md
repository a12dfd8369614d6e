# Shelves: writers choose their own holders

## The problem

A writer asked the leader where to put every one to four runs, and again after each failure. On 4,000 stand-ins that was 0.16 ms of the
leader's 0.94 for each map, and with the leader frozen no run was stored. The leader also judged which pairs of depots were behind, from the age of
outputs that had not won. That sign came late, and five rules kept writers from all moving at once ([slow-depots.md](slow-depots.md)). On 4,000 real peers stores took
up to 16 s while cores idled.

A floor of up to 32 peers had no depots, a larger one had 16 to 64 pairs, and runs over 60 MB had none. So small tests never ran the code of a large office.

One slow disk held up every small query that ran on its PC. Its writer waited for its own copy without limit, and no other peer could see that.

## What was built

- **The leader gives each writer a list,** once for each job and floor: four pairs, and four other peers as successors. It sends another only when one of
  them leaves, falls silent or fills, or the job's depots grow. The list holds under any leader.
- **The writer fills a shelf:** up to 16 runs or 50 MB on one set of holders. It opens another when that is full, when a holder fails, or when its own writes
  show that others would be much quicker. It asks the leader only if the list is used up, so refusals, waking and full disks work as before.
- **One rule for the number of depots.** With p pairs, a pair stores B/p bytes and a reader makes p connections. If a connection costs as much as 400 kB, the sum
  is least at p = √(B / 400 kB). That gives 8 pairs for 24 MB, 170 for 12 GB and every PC for a real night. A machine has one depot at most.
- **A writer leaves itself.** Once the others have their copies, its own gets 0.3 s and twice their time. Then a third peer takes it, and the writer keeps none for 5 s.

## Options

| Option | Verdict |
|---|---|
| Every writer gets the floor's whole list, and ranks it by hash | 2,000 contacts to each of 2,000 writers is 200 MB from the leader. Rejected by arithmetic |
| The list is part of each order | It would repeat 600 bytes for each map, and tie the scheduler to the shuffle |
| A ring of depots, and any two neighbours | Handles odd numbers, but a greedy reader needs about 0.6 of the ring and only 0.5 of fixed pairs. Pairs, with single depots as a fallback |
| Several depots on one machine | They add connections, and no disk or port. Not built. **So the beds with 10 or 20 peers on a machine have about as many depots as before,** and gain only by the writers' choice |
| Only the four pairs, with no successors | With nine seats frozen and one PC crashed out of 24, two of five seeds left every writer without holders |
| A writer stays with its first pair while that keeps up | With few writers some depots got nothing. Each full shelf now moves on by one pair |
| Partners merely on different switches | With three switches some depots took over twice the mean. Recruits now even out the switches; one can still take nearly twice |

A wrong guess: that the cap of 64 pairs was what held back the 4,000 peers. They had 100 machines on a floor, and so 49 pairs.

## What it gained

| Measure | Before | After |
|---|---|---|
| Small queries with 2 s syncs on their PC, over calm; 8 real peers on a busy machine | 13 and 20 | 1.0, 1.0, 1.7 and **29** |
| Maps that are stored while every seat is frozen (`ShelvesTest`) | None | All that were computing |
| The Fleet in the full-size simulator, calm | 28.7 s | 28.5 |
| Two of its storms | 68 and 74 s | 60 and 70 |
| Finished maps that ran again in those | 80 and 199 | 92 and **337** |

The simulator's machines are all alike, so it can't show what leaving a slow depot gains. Its storms vary by 10 s from any change at all, so two prove nothing either way.
In the run that took 29 times as long, every query took 6.1 s, which is three syncs. That fits a slow PC that had become the leader, but this was not checked.

Waves on 60 real peers gave right answers, with no map run again, through an exodus and a storm.

**A flaw that was found by reading,** after the first version: an untried successor seemed quicker than any depot that took over a second. Overload would have scattered
runs over all peers, and each reader would have connected to each. A successor now counts as no quicker than the slowest depot.

## Open: a new leader chooses other depots

On 4,000 real peers, with leases too, a calm job took 27.6 s and made 24,000 new connections. **With its leader killed it took 45.4 s and made 207,000.**
The cause has not been traced, and new homes may share in it. By reading, this design has a gap there. The old one preferred peers that already held many runs. This one
relies on every leader ranking the machines alike, which holds only once all peers have joined, and `DepotsTest` tries only that case. A new leader books depots at its first order,
from whichever peers of each machine have come, and then replaces the writers' good lists.

The likely cure is for writers to name their depots when they join, and for the booking to adopt them. A smaller one is to send no lists for an inherited job until the roster
has settled, and to prefer the peer of each machine that holds most runs.

## Not built: shelves that heal themselves, and readers with no feed

A lost run is still noticed and copied by the leader. In the simulator's storms about one loss a second goes on to the end of the job. Each costs 2 to 6 s, and every
range that has a new home waits for it. So the reduces take 16 to 22 s, where a calm job's take 6.5. These steps would land one by one, all behind `RunExchange`:

1. **Holders learn their shelf.** `WriteObject` carries the shelf's id, its holders and the writer's list. A holder keeps that in memory, and forgets it with the job's delete orders.
2. **They watch each other.** The bulk connections along a chain already ping while a stream is open, so a holder keeps one idle stream to each other holder. A closed one
   tells of a crash at once, and silence tells of a sleeper in 1.25 s. A depot has about 20 such neighbours.
3. **The first survivor copies the shelf** to the next depot of the list, with `announce` set, as `CopySender` does. The leader logs it as any acquired copy, or orders it
   deleted if its map lost. `RedundancyMonitor` must give runs a second's grace, or both will copy, and `LostOutputs` needs no change. The leader's renewal stays as the fallback.
4. **Only then drop the feed.** A home asks each depot for its ranges of all that is new, and a reduce's order names the winners. This needs the band's depots
   in the log, or a new leader must hear them from the homes.

Do 3 in the model first (`lab/pc`), and judge it on 15 storms or more. Output parts of reduces still ask the leader where to go, since they must suit floors and habits.
