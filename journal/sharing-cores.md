# Peers that share a machine's cores

## Problem

The Fleet has ten one-slot peers on each two-core machine. Each started a worker, compiled the engine in it, and gathered ranges over connections of its own. On 100 peers and
ten cores, the 10 GB risk job cost 13.4 CPU s/GB warm and 40 cold, where the engine and the bytes that must move need 3.2.

## Who works

| Option | Verdict |
|---|---|
| A count of running tasks for each machine, with any peer taking a turn | Every peer still warms a worker, which is the cost. Not built |
| One peer borrows its neighbours' slots, for one worker a machine | It would halve the Fleet's cold starts again. But a peer would run more than its owner allowed. Not built |
| **A fixed few are on duty, and the rest a reserve** (`CoreSharing`) | Chosen. The longest-serving stay, and names decide between cold peers, so that every leader chooses alike |

A peer states *pools*: its CPU mask, and each control group above it that has a quota. Masks that only overlap count as apart, which errs towards every peer working.

The boot id alone would name a machine even across containers. But virtual machines that are cloned while running share it, and a hundred of them would pass for one pair of cores.
So the address or the `machine` setting must agree too.

**Tasks that wait.** Someone who gives a machine more slots than cores may have scripts that sleep or call a server. CPU time can't tell those from tasks that are starved, and idle cores
say nothing under a quota. So a worker looks five times a second for a runnable thread in itself or below it, and a peer whose tasks have none takes no core.

**What reserves still do:** a task that has failed, since a failure needs a second PC's word; the backups of a floor's only peer on duty; and ranges that they had gathered.

## What each change gained

The bed is 100 peers on ten cores with 10 GB, `--maps 450 --reducers 20`, by the client's clock. Other work loaded the machine's other cores, and one calm job varied from 7.6 to 9.5 s.
Gaps under 15% mean little. Every job had the same output digest.

| Change | By itself |
|---|---|
| Peers on duty | Calm 17.2 s, on another day, to 9.3 and 9.6. CPU 8.7 s/GB warm and 12.7 cold. On the Fleet, with the shuffle's changes of the same hour: 35 to 38 s became 24 to 28, and 70 cold became 50 |
| A neighbour's input is read from its file | Peers' CPU in turn, on and off: 4.39 against 4.62, and 4.11 against 4.24 s/GB. The first map is done in 0.5 s in place of 0.9. It is a copy and not a hard link, through which a task could write to the store |
| More short maps in flight, 12 a slot in place of 5 | Not timed apart. Before it, three calm jobs of nine had the cores idle for 1.6 to 2.6 s. In the one that was traced, every slot was waiting for stores at once |
| No sample for a small input | 200 MB alone: 0.68 and 0.85 s from submit to commit, and then 0.35. Beside the big job: 2.1 and 2.3, and then 0.6 and 1.1. The two changes above came in between |
| A large sample ends at three quarters | Not timed. On the Fleet the last quarter had taken about 1.3 s when cold |

**Tried and dropped: keeping the runs' copies on the peers on duty,** where a floor has few of them. Fewer processes wake, and three pieces in five are local: the peers' CPU fell from 4.3 to 3.9 s/GB.
But with five holders a floor, a storm took three of them together and 71 of 456 maps ran again, against none. It took 2.4 times calm, against 1.7. The code is commit `15a91b46`.

**Not built: choosing gatherers by bytes.** Only peers on duty gather, which gives each 120 MB on both beds. Fewer would leave cores idle in the reduces.

## A new leader started cold workers

Peers reach a new leader in any order, and it put the first ones on duty. After one failover eight cold workers started beside the warm ones, for 27 CPU seconds, and the job took 1.49 times calm.
A peer now says for how long it has been warm. For an inherited job, a cold peer waits until the others have arrived, or 5 s.

In an exodus a new leader also dealt no task for 2 s after the last peer had come, since it waited for four in five of them. It now waits only as long as the others took. Seed 2's exodus, which
takes the leader, went from 1.52 times calm to 1.27, in one run each.

A leader that is elected during a job may share its machine with depots. On the Fleet one was starved so, and a storm stalled. Gathering, repair and rebuilds now take that machine last. That has not been timed.
Leaving it out of every answer about locations was tried first, but checks of copies read those answers, and would have called it away.

## The leader became the limit

With 200 busy slots, a map takes 0.1 to 0.2 s, and the Fleet's leader had to deal 800 a second. A run with 1,000 stand-ins and such maps cost it 15 CPU seconds a job: 41% on the network thread, and
18% in placing runs. On real machines, a slot with one task queued stood idle whenever the answer took longer than a map. In an exodus only 30 to 85 of 198 were computing.

| Change | By itself |
|---|---|
| Up to four small runs share a placement | By count, 4 messages a map become 1 |
| A slot has 0.6 s of maps queued, and the peer reports only when that runs low | With the stand-ins, which share no placements: maps done in 5.4 to 5.5 s in place of 6.8 to 8.4, where 4.5 is the least. The leader spent 10 CPU s in place of 13 to 15.5 |

A deeper queue would make a small job wait longer, and queues used to stop as soon as a second job came. Now a young, small job overtakes them, on its share of the slots.
Its task may turn out to be long, so maps that have sat behind one for 2 s go elsewhere.

## What is missed

These are single runs, with every change above but for the leader's machine in two of them.

| Measure | Target | Result |
|---|---|---|
| CPU s/GB, cold; warm | 12; 6.5 | 11.3; 6.0 to 9.2, with a median of 7.8 |
| Exodus over calm, seeds 2 to 5 | 1.25 | 1.27, 1.31, 1.36, 1.78 |
| Sleepers | 1.25 | 1.00, 1.10, 0.88; 1.18 and 1.21 on an earlier build |
| Storms | 1.4; 2 at worst | 0.94, 1.00, 1.13, 1.27; 1.31 and 1.33 on that build |
| 200 MB beside the big job, ten runs | 3 s | 1.9 to 4.2 s at a client on the same full cores; 0.8 to 2.2 from submit to commit |

An exodus adds 2 to 3 s, and once 6.7, to a job that is now half as long. Three workers start cold, for about 3 CPU s each, their ranges are gathered again, and runs are renewed.
Putting the call-up off while most of a pool is still staffed might save a few percent. That is now done [in a storm](fleet-model.md).

## Where the rest goes

| Profile | Finding |
|---|---|
| A cold worker | 45% is the two compilers, and the rest is flat |
| A cold peer's handshakes | 26 ms each for the first dozen, and 6 to 9 after. Signatures are under a tenth, so checking them natively sooner would gain little |
| The `run` command | A third each for the main thread, for setting up TLS and its curves, and for the rest. The first two already run side by side |
| An idle reserve | 1% of a core, in heartbeats and a dozen timers. Ninety of them are a tenth of this bed's job |
| Peers that move bytes | The network thread has 38%, and nothing else over a fifth |

## In turn, on a quiet machine

`1f8f5ca0` and `bce42845` took turns on 10 cores, with 100 peers and 10 GB. The second has the shuffle's and the reduce's gains too.

| Seconds | Before | After |
|---|---|---|
| Cold | 29.7, 29.7, 30.7 | 9.7, 9.2 |
| Calm | 14.5, 15.5, 14.8 | 8.0, 7.5 |
| Exodus | 16.3, 16.6, 16.7 | 9.7, 9.2 |

The third run of the new code failed at its start, since its leader didn't answer for 30 s. A like stall showed in one of two more starts, and in none of six once [a flood of snapshot parts](bugs/late_pulls_multiply_snapshot_parts.md) had been fixed.
