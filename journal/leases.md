# Leases, and what a map costs the leader

## The problem

On 4,000 real peers 0.5.0 mapped about 1,080 splits a second. The leader's thread was full, at 0.8 ms for each map, and killing it stopped every map for 4 to 7 s.
A peer held 0.6 s of work, told the leader of each map at least twice, and asked it where to store.

`bench/coordinator job` shows the same on one machine. Real seats lead stand-ins that share four-core machines in twenties, as the real peers did. A map takes 0.1 s and its store 0.1 s, so 4,000 stand-ins could do 8,000 a second.
With 0.5.0 they did **860 a second, at 0.94 ms each,** and a killed leader stopped them for 4.4 s. Those stand-ins asked where to store every run, where real peers asked for every one to four.

| Where the thread's time went, of 9,852 samples | % |
|---|---|
| Choosing and ordering maps. Half of the choosing was one look through the machine's splits for each map | 22 |
| Ticks. Three fifths are the store's repair and sweeps, and a third the job's review | 16 |
| Answering `Place` | 15 |
| Applying the log | 14 |
| Reports. A sixth added up the ranges' sizes, and a seventh asked whether any other map was still to report | 13 |
| Sending, the seats' own talk, the survey, and the loop itself | 20 |

No method had over 4.2% by itself. **A wrong guess:** that heartbeats were half of it. With no job the thread ran for 14 to 26% of the time, but in a profile of that, reports and beats were about a third. More went on the store's sweeps after the joins.

## The design

- A peer that has finished one of the job's maps is leased 5 s of them, at its own pace. That is the longer of a map's computing and its whole time over the number under way, so a peer whose stores are slow gets fewer.
- It takes at most half of its share of the pending maps, so leases shrink to nothing at the end.
- The peer begins them by itself, and reports with its heartbeat, or when its lease has halved. The order says where any input is that it lacks, and [its depots](shelves.md) where to store.
- Until a map has a slot the leader keeps it apart from the running attempts, so reviews don't pass over it.
- One rule takes maps back: those that would begin after the other peers have run out. It covers slow, stuck and silent peers. A map that turns out to have been finished still counts.
- Retries go ahead of a lease, and so do the tasks of a job that wants under a quarter of the slots. A second large job ends all leases, and the two share slots as before.

| Option | Why not |
|---|---|
| Log each lease, so that a successor deals the rest at once | Not built. A successor can deal nothing to a peer until that has said hello, and knows no holder of a split until then either. The hello brings the lease with it. So a record would cost every seat something for each map, and save only the wait for the last hellos. A lease that comes too late is dropped |
| Hand a slow peer's map straight to an idle one | Returning it to the backlog lets another holder have it, by the rules that exist |
| One attempt for a whole lease | It would cut most of the leader's work, but `--maps` would no longer mean what it says, and a departure would lose seconds |

A peer that is connected to [the heir](heirs.md) now greets it at once, where it waited for up to a millisecond for each peer of the office. The heir deals when arrivals have paused for 0.4 s, and not after 1.5 ms for each peer.

## What each change gained

4,000 stand-ins and 36,000 maps; the second job on the same leader. These are single runs on a machine with about two busy threads for each core, where the same build's CPU time varied by half. Each row has those above it, unless it says otherwise.

| | Maps a second | ms a map |
|---|---|---|
| 0.5.0 | 864 | 0.94 |
| 0.5.0 with both compilers | 1,839 | 0.41 |
| **Leases alone** | **900** | **0.87** |
| And no `Place` for runs, fewer sizes of ranges, and leases before single maps | 1,290 | 0.58 |
| The same with both compilers, but without the last of those | 2,823 | 0.19 |

**Leases alone gained nothing.** Each map still waited for the leader to place its run, and a leader that is behind can't fill a lease.
A first version made that worse: each pass gave 100 peers one map each before it leased any, so the peers came straight back. Half of all maps were still dealt singly.

The finished build, run from its package beside the whole test suite, did 961 a second at 0.61 ms, and a killed leader stopped it for 6.9 s. That is worse than 0.5.0's 4.4 s, on a busier machine. The two have not been run in turn on a quiet one.

On 60 real peers with 4 GB, a calm job took 8.6 s, an exodus 1.30 times that and a storm 1.36, with right answers and no map run again. That is one run on the same busy machine, and with three maps for each peer it hardly fills a lease.

On 4,000 real peers, with leases and the depots' lists together, a calm job took 27.6 s, where 0.5.0 took 37 and 39 [on the same machines](where-the-time-goes.md#the-run), at 0.49 ms a map. The leader spent **0.33 ms a map and was 70% busy,** against targets of 0.15 and 40%.
With default options, and so 9,510 maps, it took 27.4 s, so the number of maps no longer sets the time. **A killed leader still cost 18 s,** in one run. That job opened 207,000 connections and a calm one 24,000, which points at the successor's new depots and homes.

## The compiler

What is left is spread thinly over protobuf, hash tables and streams, so only the optimising compiler halves it. But a JVM can't be given that once it runs, and nobody knows at its start which peer will lead.
Three clusters ran side by side on a quiet machine. The leader's figures are of one run, and the peers' of two.

| | Quick compiler | Both | Both, but only for `core`, protobuf and collections |
|---|---|---|---|
| The leader's ms a map: first job; second | 0.49; 0.39 | 0.36; 0.21 | 0.39; 0.18 |
| No map finished after a kill, s | 2.8 | 5.4 | 7.2 |
| CPU seconds of ten peers over six jobs of 2 GB | 71, 75 | 97, 90 | 91, 88 |
| A peer's resident MB | 223 | 248 | 237 |

Excluding packages saves little, since their code still runs with the profiler's counters first. And a successor is slower while it compiles; here six seats and the stand-ins shared ten cores.
So the default stays. `DESKFARM_PEER_COMPILERS=both` is for an office that keeps its seats to a few PCs.
Later, [one peer in sixteen was given both](leaders-compiler.md), and that switch went.

## Smaller findings

- The heap's sweeper made a full collection of 0.3 to 0.5 s every 5 s on a busy leader, in a run with a larger nursery than an installed peer's. It now rests fifty times as long as its last pause. Not timed apart.
- Small jobs that a busy leader held up for 5 s stopped counting as small, and would have ended the large job's leases. So a job's size now counts too.
- Ten submits at once took 3.6 s to begin beside a large job, since each waits for the log to drain. [That has been mended](deciding-in-turn.md#what-it-costs).
- The simulator found that a leased map asked the leader for input that another PC held.

## Open

- In so short a job a lease was well under 5 s. [It now holds most of what is left](cold-successors.md).
- Leases now last [beside a second job](cheaper-dealing.md#a-second-large-job), and short reduces are [queued](short-tails.md).
