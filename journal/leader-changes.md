# Why leaders change, and what that costs

On 1,000 peers, release 0.3.0 changed its leader four times in a storm, and sleepers made it open 215,000 connections, against 11,000 to 17,000 when calm.
Nothing here was run at that size. The real runs had 100 peers on 10 cores of a busy machine, with a log line added for each connection.

## The four changes

**A wrong guess:** that load had felled those leaders. The storm's trace spares nobody, and lasted 370 s because the job couldn't commit. Each of its 2,300 departures has one chance in the number present
of being the leader's, which adds up to **4.15**. A job of 60 s in the same storm should expect about one.

The logs did show one needless cause: [a former leader that wakes](bugs/waking_leader_fells_its_successor.md).

## What a change costs

A frozen leader is replaced in 1.0 s, and all 70 running peers had found its successor 0.4 s later. But the successor then scheduled nothing for 2.3 s, since it was waiting for 80% of an office of which 30% had left.
Nor did it warn anybody of sleepers that it had never met, so 331 connections waited out the 15 s of a handshake.

Departures are now logged within a tick, with their kind. A new leader expects only the others, is settled when their disks are reconciled, and warns of those that never come.
It doesn't settle for 95% of them: a straggler may have a run's only copy, and the map would run again while that could be fetched.

| The leader, 30% into a job of 5 GB | Without the logged list, s | With it |
|---|---|---|
| Crashes | 12.5, 10.9 | 14.7, 9.3 |
| Sleeps | 11.8, 11.0 | 9.2, 9.9 |

The runs took turns on the same JVMs, which were still warming up: the calm job before them took 11.3 s. So this shows about a second for a sleeper, and nothing certain for a crash.

## Connections

With 30 sleepers, 781 connections went to them, and 526 of those came from a peer that had been connected before. Each warning of a silent peer closed every connection to it, and readers that had no other holder dialled again.
Calling off transfers now ends only the streams. The connection goes if it then stays silent for the usual 4 to 16 s.

| Two jobs each, in turn | Closing | Keeping |
|---|---|---|
| Seconds | 13.4, 11.3 | 10.9, 9.7 |
| New connections, until the next job | 962, 314 | 690, 684 |

**So no fewer connections were measured.** By then the job no longer stalled for the sleepers, and that by itself had brought 2,259 down to the 275 to 830 of jobs with no wave.

By reading, a second cause grows with the square of the office: once both depots of a pair are silent, their runs are listed with their mappers, and every reader calls each of those. On two floors of 350 that allows 245,000 connections.
Renewing runs onto depots before the second one goes is the cure. Only a run on 1,000 peers can say how the 215,000 were shared.

## Sleepers that take the majority

A wave of sleepers on real peers lost the quorum for the whole nap. `Trials.sleepersStallMillis` plays that on the real seat code. These are the seeds, of 500, that lose it when 30% fall asleep. Each row is one change by itself.

| Change | 100 peers, in 3.5 s | The same, saturated | 1,000 peers, in 10 s |
|---|---|---|---|
| None: a seat may be silent for 1.1 s, or 2.1 | 14 | 22 | 6 |
| Four standbys | 17 | 19 | 5 |
| Drop silent seats without waiting for a standby | 14 | 21 | 6 |
| Give up on the leader after 0.6 s | 12 | 19 | 4 |
| Thirteen seats | 7 | 8 | 3 |
| Replace a seat after 0.45 s | 6 | 6 | 2 |
| That, and the leader after 0.6 s | 4 | 7 | 0 |
| **After 0.45 s, or twice the latest recent echo** | 6 | not run | 3 |

Standbys were the obvious cure, and gain nothing: the time goes on noticing. A hastier election would fell leaders under load. Thirteen seats would put the keys on four more PCs, for a wave that is a hundred times as steep as an office's.
So about one such wave in a hundred still takes the majority.

## A starved leader

Ten peers, with the leader stopped and continued by signals. Medians of three, in seconds, for a put, a job and a read. Calm ones took about 1.5, 1.8 and 1.3, but the machine's load varied twofold.

| Stopped/running, ms | 0.3.0 | Now | Replaced after |
|---|---|---|---|
| 450/50 | 3.4, 6.6, 2.7 | 1.8, 3.0, 1.4 | 7.7 s |
| 90/10 | 2.0, 5.4, 1.6 | 1.3, 1.9, 1.1 | 5.9 s |
| 40/10 | 2.0, 2.7, 1.3 | 1.9, 2.3, 1.5 | 7.4 s |
| 250/250 | 1.5, 2.0, 1.8 | 2.3, 2.7, 2.4 | 8.2 s |
| 1,200/100 | 2.7, 2.6, 1.2 | As before | 1.3 s, by an election |

Late beats or late timers can't tell a starved leader from a busy one. So each member has a thread that only naps, and notes how late it wakes. The leader compares its own share with the others'.

**A wrong guess:** that load would delay that thread alike on all members. In the first cold job on 100 peers, the leader fell with 38%. It has the most threads that want a core, so it waits longest for one.
We then logged 2,975 seconds of members' measurements, with 100 peers on five cores:

| Measure | Highest median of 7 s, while four times worse than half of the others |
|---|---|
| All lateness | 63% |
| Less half of the wait for a core | 32% |
| **Less all of it** | 4% |

No threshold on all lateness would do. The price is that a leader which other programs crowd off its cores keeps its place, and that the figure comes from Linux's scheduler.

## A test under churn that never ends

`EndlessChurnIT` puts a run's three holders to sleep for good, and then takes one PC after another, the leader at every fifth. The job must commit within 30 departures, which 0.3.0 doesn't.
Its first version took 4 to 19 in 17 runs, and reached 30 once, on two cores of a machine with a load of 270. It put PCs to sleep again before they had rejoined, and so ran at up to three departures a second however slow the machine was.
Each step now waits for the return too.

**A wrong guess:** that this was why it had failed. It failed again, in one run of four, and the cause was [in the product](bugs/new_leader_restarts_wait_for_lost_run.md).
