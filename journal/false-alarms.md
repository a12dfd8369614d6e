# Busy is not ill

Several detectors were each tuned on a small, idle cluster: for [hung and slow PCs](gray-failures.md), for [a leader that takes no connections](sick-leaders.md), and for
[a full trunk](pacing-the-trunk.md). Each passed its own tests. Then they met a job that fills every disk, or every core, and all fired with no fault at all.

## Desks: full disks

The engine had become cheaper and All in had gone from 83 to 61 s, yet the Evening went from 110 to 128 s. The disks were done after 72 s. For the next 40 only the trunk worked,
and it carried 4.0 GB to one floor where 3 were needed.

**A wrong guess:** that the planner had sent optional output across. The simulator, with the same floors and costs, sent none that way and took 91 s. What it lacks is the real transfers.
The leader's log had 19 healthy PCs "avoided" as slow. A sync on a full disk takes anything from nothing to several seconds, so a writer often saw one target four times as slow as the others,
gave up, and sent the run again, across the trunk too.

| Option | Verdict |
|---|---|
| The holder says that it is busy, as a relay does | It can't tell a queue from a hung disk without the system's own counters, and reads have no way to say it. Not built |
| Learn from the waits of other transfers | A wait that is cut off at 0.75 s teaches nothing. Not built |
| Patience from the job's expected length | The leader's guess is five times too short where peers share cores. Not built |
| **Patience that grows with the time for which this PC has had tasks** | Chosen (`858873e`, `0b624f6`). Waiting half as long as the job has run costs that job little, and a 2-second job is as hasty as before |

By itself that took the Evening from 127.8 to 108.7 s, and the trunk's load from 4.04 to 3.12 GB. One run each, on machines of which two had been replaced in between.

## The Fleet: full cores

On 320 peers that share 64 cores, three calm jobs took 77, 71 and 73 s, where the release takes 64 cold and 38 warm. Two of the 32 machines ran no tasks, by a mistake with the profiler.

| Seen | Cause | Change |
|---|---|---|
| 64 PCs avoided, and 800 new connections for each machine in a warm job | A handshake outlasted the writer's patience, so it called on other peers, which made more handshakes | The same growing patience covers silence |
| The leader stood down three times, as unreachable | A seat's test connection had 2 s | That, and a seat's patience with the leader's beats, grow with the office's size |
| A new leader found a stated 1.6 Gb/s "full" at 47 and at 29 Mb/s, and reduces waited 15 to 20 s for their pieces | A report with no round trip within the floor counted as one of 0 ms, and a new leader knows no peak | It is compared with the other peers'. A queue beside under 60% of the best rate is ignored, and a stated speed stands for three windows (`8c72956`) |

With the first two changes and the first part of the third, warm jobs took 33.5 and 42.6 s. Before the second of those, the trunk was again taken for full, by three witnesses as the output was written,
so that job mapped nearly everything twice. The rest of the third change is for that. [The earlier results](earlier-results.md#the-fleet) have the runs with all of them.

## What to do differently

The simulator found none of these, since its transfers never give up and its cores never delay a heartbeat. A change to a detector needs one calm run on each real bed, and a look at the leader's log.
