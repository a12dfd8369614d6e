# Taking slots back

## Problem

A free slot went to the job that deserved it most, but a busy slot was never taken. So a 3-second job took 41 s beside the risk job on the Fleet,
and 175 s behind 60-second tasks. Priority failed in the other direction too. In a simulated night of 300 PCs, a second job over the whole history,
at a *lower* priority, took the main job from 6.03 to 11.0 minutes.

## Options

| Option | Verdict |
|---|---|
| Keep a few slots free for small jobs | The night's job would pay for them all night, and one long small job would fill them. Not built |
| Lend a small job a slot beyond the PC's allowance | No work is lost. But slots and memory are what the PC's owner was promised. Not built |
| Freeze the running task | It keeps its memory, so the same objection holds. Not built |
| Kill after a fixed wait, as YARN's fair scheduler does | One wait can't suit both a 2-second map and an hour's scenario. Not built |
| **Kill the youngest attempts, paid for with the time spent waiting** | Chosen (`14f51f1`) |

A job that is owed a slot earns 20 s of credit for each second, and spends it on the work that it throws away. Among thousands of slots some attempt
has always just begun, so a small job waits for a second or two. The rate of 20 was not varied.

## What each change gained

The same simulated night, one run each. Every row includes those above it.

| | Main job, minutes |
|---|---|
| Alone; its roofline is 4.97 | 6.03 |
| Beside a job of lower priority, before | 11.0 |
| Pre-emption | 9.39 |
| The lower job plans with a sixteenth of the trunk | 9.24 |
| It keeps a sixteenth of the slots | 8.44 |
| The higher job counts all its remaining tasks, and not only those that could start now | 6.88 |

**A wrong guess:** that slots were what the two jobs fought over. The main job is limited by the disks and the trunk, so it often leaves a slot free on purpose.
The other job took each such slot, and used the disks from it. The largest gain came from leaving those slots idle.

## Guests

Killing the youngest went wrong for a trickle of small queries. Each waiting query earned credit as a job of its own, the killed task restarted as the youngest, and was the next victim.
Six tasks of 15 s on six slots took 63 s and 54 attempts beside two queries a second.

| Option | Verdict |
|---|---|
| Make the query wait | For as long as the shortest task, which may be an hour |
| Freeze the task meanwhile | It keeps its memory just the same. A frozen program also looks [disturbed](disturbed-tasks.md), loses its licence server, and Java's tasks are threads of a shared worker. Not built |
| **Run beside it** | Chosen, though it was rejected above for the owner's sake. The memory allowance still holds, a slot has one guest at most, and one that stays 30 s is given up. It has the same low priority, and the owner's return ends both |

A query's stage may be a guest in its first five seconds, if its input is small. It then kills nothing while any PC can take it. If no PC has the memory, it takes slots back as before.
Small Java jobs were let in too, and then left out again: `QueuedTasksTest` requires them to queue and move, and what they would gain was not measured.

Small printed queries now [take no slot at all](direct-queries.md), so the same load was run both ways, once each, on four busy cores that had room for four of the six tasks:

| Two queries a second | The job alone | Beside them | Attempts | The median query |
|---|---|---|---|---|
| Answered directly | 31.4 s | 30.7 s | 6 | 0.4 s |
| Each as a job | 30.4 s | 30.5 s | 6 | 1.1 s |
