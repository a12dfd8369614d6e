# The optimising compiler, for whoever leads

## The problem

Peers run with the quick compiler alone, since the optimiser costs each about two CPU seconds that [it never earns back](compilers.md). The leader is a peer too.
On 4,000 peers its thread was 70 to 80% full, and its work is [spread so thinly](leases.md#the-compiler) over protobuf, hash tables and streams that no cut of ours could halve it. The optimiser does.

## The options

| Option | Outcome |
|---|---|
| Both compilers everywhere | 20 to 35% more CPU time for peers in their first jobs. With 20 peers on four cores that is most of a job |
| Directives that exclude methods until a peer leads | Not built. Measured earlier: excluded code still runs with the profiler's counters first, which is most of the price. And, as we remember HotSpot, a method that has been refused once is never offered again |
| A process of its own for each seat | Not built. It would also allow another collector, but needs a second port, identity and life cycle |
| A peer restarts when it is given a seat | Not built. Seats move most in a storm, which is the worst time for it |
| **A few peers start with both, and the seats move to those** | Built |

The founder has both, since it leads until it first goes. So has one in sixteen of the PCs that may hold a seat, by a hash of the name. That costs an office a sixteenth of the first row.
`SeatPlan` weighs a PC without it as worse than a shared switch, and better than a shared floor. It doesn't invite one for its compiler if it is away more than half of the others are.

A first version wrote the choice into the settings when a PC joined, and moved seats only from 300 peers on. An upgraded office would then never have had such a leader, and the threshold was one more mode. Both went.
The second drew in the caretaker and again in the launcher's shell, with two different hashes, and neither knew the founder, whose setting is cleared once it has founded.
Now Java alone draws, and writes the result at the join. A caretaker draws again for a PC that has no such line, so only an upgraded peer with no caretaker goes without.

## What it gained

4,000 stand-ins and 36,000 maps, on a machine with one or two busy threads for each core. These are single runs, and the first two rows are the same build.

| ms a map | The leader's thread: first job | Second job | The job in which it is killed | Its whole process: first job | Second |
|---|---|---|---|---|---|
| Quick compiler | 0.46 | 0.52 | 0.46 | 0.87 | 0.94 |
| Both | 0.39 | **0.22** | 0.41 | 1.53 | 0.76 |
| Both, inlining less (chosen) | 0.39 | 0.20 | 0.43 | 1.09 | 0.49 |

The second job took 28.6 s with the quick compiler, and 16.6 with both. Inlining less leaves the code as fast, and saves a third of the process's time: in the second row the optimiser was still running for 12 s of the second job.
The third row's build also has [the successor's changes](successors.md), and its second job is its successor's.

**A successor gains little in its first job.** As a follower it has compiled only the applying of the log, which is a sixth of a leader's work. The rest starts in the interpreter, and then runs with counters until the optimiser gets to it.
So a job that the leader's thread limits loses more than the pause when its leader goes: it runs at about two thirds of its speed for the rest of its maps.

## Open

- An heir could warm the leader's code beforehand, on a made-up office. The simulator has one, but a peer doesn't depend on it, and each heir would pay half a minute of CPU time.
- A start-up cache can hold profiles, with which hot methods skip the counters. The rehearsal would have to lead a large job.
- An office that gives seats to a few dozen PCs has two or three such peers, unless its administrator sets `compilers=both` on all of them.
