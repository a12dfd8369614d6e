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

## A new leader keeps the depots

On 4,000 real peers, with leases too, a calm job took 27.6 s and made 24,000 new connections. **With its leader killed it took 45.4 s and made 207,000.**
The design relied on every leader ranking the machines alike, which holds only once all peers have joined, and `DepotsTest` tried only that case. In a new test peers greet the successor in a random order.
It then gave 30 ranges to the 7 to 14 homes that came first.

The log now has each floor's depots, each writer's turn and the homes, as changes twice a second. A new leader keeps a place for a peer that was present when the last one fell, until it is sure who is there.

| Option or finding | |
|---|---|
| Writers name their depots as they join | It needs no record, but the first orders go out before most have joined |
| A writer's turn from a hash of its name | It needs no record either, but 2,000 writers then load 1,000 pairs unevenly, by a third |
| Waiting only for peers that the log has as present | The leader itself [logged them as gone](depots-list-runs.md#a-flaw-that-the-old-feed-had) within 0.4 s. It goes by the log as it found it |
| Waiting for a home under every leader afresh | With reigns of 1.5 s a sleeper's range never moved. Once the maps are dealt, its absence is logged |

What this gains on real machines has not been measured here: the simulator charges nothing for a connection.

A list is now rebuilt only when a depot has changed, which was 3 to 7% of the leader's thread, and writers that only hold leases get corrections too.
Writers are told that a lopsided floor has one switch, if its few other PCs would each take over a gigabyte. That puts three copies on one switch where there was a choice, so we took it out.
**That failed:** a modelled job on floors of 48 PCs and 2 then took 3.7 times its limit, where `NightTest` allows 3, and the exception is back. The choice between speed and spread on such a floor is open.
Writers, holders that heal and the leader now judge a switch by one rule, `SwitchFit`. A writer asks the leader before it puts all three on one switch, unless the peers on others are a thousand times slower.
The leader, when it is asked, still passes over a peer that is 500 MB ahead of its floor, as it does for files.

## The bytes across the trunk

The same 4,000 peers sent 6.6 GB across the trunk where 0.5.0 sent 2.4, and we suspected the lists. **They were not the cause.** Their samples show 3 GB in a job's first four seconds, and the simulator shows the same.
It is the scheduler's choice to map a split once for both floors while the trunk has time to spare. Each map whose store beats its computing allows 16 such, stores had become quick, and leases spend the allowance at once.

| Modelled, calm | With that choice | Without |
|---|---|---|
| The Office: seconds; GB across | 37.0; about 7 | 36.9; 0.8 |
| The Fleet | 29.0; 3.7 | 30.6; 0.3 |

It gains where cores are short, and uses only what the trunk has to spare, so it stays.

## What came next

[Depots list their runs](depots-list-runs.md), so readers need no feed. [Holders that heal them](healing-shelves.md) were built, and taken out. Output parts of reduces still ask the leader where to go, since they must suit floors and habits.

## A second home after a change of leader

`ShelvesTest` once saw a range get a second home under a new leader. Its story fails on 5 seeds of 150, and we traced four. Neither cause is a fault of the succession:

- The balancer moves a range from a home that seems twice as slow, 8 s after the change. A new leader knows that from one map, and the story's maps all take as long whatever their size.
- The shuffle turns out larger than was thought, and the floor gets more depots.

The test and its five seeds stay as they were. The seed that first failed was not played again at its own commit.

On a later build 2 seeds of those 150 fail, 12 and 32, and both were traced. The successor inherits every depot in its place, and replaces only the dead leader. Then the expected shuffle grows by half, as larger splits are mapped, and the floor gets more depots, as it would have under the old leader.

`NightTest`'s departures were said to sit at their limit of three rooflines. At `a705a2cd` three seeds take 1.95 to 2.11, and on a later build six take 2.02 to 2.20.
