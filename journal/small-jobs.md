# A small job beside a large one

## The problem

On the Fleet a 200 MB job took 1.2 s alone, and up to 11.3 s [beside the 200 GB job](fleet-runs.md). That run kept no logs of its tasks. But laid end to end, its ten times show that the slow ones began with the large job, and ended with its maps.
The model of the Fleet did the same when it was patched to submit small jobs in a row: 15.6 s during the maps, and 1.6 s afterwards.

**A wrong guess:** that it waited for slots. It had them after 10 to 200 ms. What it waited for was always another PC's disk or port, and a job is as slow as its slowest task.

## What each change gained

These are single runs of `sim --full-size`. Each row has those above it. The figure is the slowest small job, in seconds.

| Change | What the timeline had shown | 1,000 slow peers | 200 quick ones |
|---|---|---|---|
| None | | 15.6 | 6.2 |
| Maps of whole chunks, and for 400 ms only at their holders | Nine chunks were cut into 54 maps. Most fetched a whole chunk to map a third of it, in up to 2.9 s | 14.4 | 5.8 |
| Slots are taken back at the input first, or queued for | One map in 18 was at a holder. Pre-emption tried the 50 youngest attempts of 1,000 | 13.0 | |
| No optional output across the trunk | **Another wrong guess.** Four maps still took 6 to 11 s, and their backups stored for 3 s, which looked like a full trunk | 12.5 | |
| No task, run or part on a depot | Those four were computing, on PCs whose disks served the large job's runs. The other maps took 1.4 s to store theirs there | **4.7** | |
| The office counts as full while a large job has attempts for half its slots | At the end of the maps few compute, but the depots are as busy as ever | 2.9; 4.2 beside a second large job | |

The large job took 29.4 s before and 29.1 s after, with twice as many small ones beside it.

Depots are avoided only while they are at most half of the office, and for inputs up to 1 GB. Beyond that the readers would need too many connections.

A later run on the Fleet, from before the change to depots, did log its tasks. In the two slowest jobs, of 7.5 and 7.8 s, maps computed for about 0.1 s, fetched for 0.5 s and stored for up to 4.1 s. No worker was cold.
About a second also passed before the first map, and before the commit. That is probably the leader's queue, which the changes above don't shorten.

## After a run that took 16.4 s

[The ninth Fleet run](fleet-runs.md) had 4.1 to 16.4 s, and we had no logs of its tasks. **Neither bed below reproduced that, and the target of 3 s is still missed.**
The branch `trial/small-job` traces a small job's tasks, and has [the model](fleet-model.md) submit such jobs in a row beside five large ones:

    deskfarm sim --full-size --peers 1000 --cores 1 --core-speed 1.4 --network-cpu 11 --disk-speed 500MB \
        --data 200GB --trunk-gbit 5 --maps 9000 --reducers 400 --start warm --office calm --seed 1

| Where the time goes in the model; 0.9 s alone | |
|---|---|
| During the large job's maps: 2.9 s | Its maps are dealt within 0.1 s and done at 1.2 s. A slow reduce then gathers for 0.6 s, waits 0.4 for its slot, computes for 0.4 and stores for 0.5. Every step shares full cores |
| During its reduces: 2.3 s | A task waited up to 1.6 s behind a reduce that was thought about to end |
| Not there | Peers in reserve, and the commit, which took 0.03 s |

The second row is [a bug](bugs/small_job_waits_behind_long_task.md), and its wait has no bound. The Fleet may have met it, but nothing shows that.

Each cell has seeds 1, 2 and 3, with 34 to 39 small jobs each. Figures are seconds from submit to commit.

| Change | Median | Worst | Jobs over 3 s | The large job |
|---|---|---|---|---|
| None | 2.8, 2.8, 2.6 | 3.5, 3.9, 3.5 | 10, 12, 9 | 23.2, 22.8, 23.4 |
| **The bug's fix** | 2.6, 2.5, 2.6 | 3.6, 3.3, 3.4 | 11, 6, 6 | 23.2, 23.5, 23.3 |
| That, and homes and holders whose oldest attempt is youngest | 2.5, 2.4, 2.4 | 3.5, 3.3, 3.0 | 5, 4, 0 | 23.4, 23.6, 23.1 |

By themselves, on seed 1, such homes gave a median of 2.8 and such holders 2.7. Mapping each chunk once for both floors gained nothing on top of the third row.

The other bed had 80 real peers, ten to a core, and a large job of 6 GB. Other work shared those cores, and a build overlapped the last run. Old and new took turns, only twice.

| Ten small jobs | Median | Worst | Worst at the client | The large job |
|---|---|---|---|---|
| Neither change | 2.2, 1.9 | 3.0, 2.8 | 8.0, 7.7 | 10.0, 10.3 |
| Both | 2.3, 2.3 | 3.5, 4.2 | 6.6, 10.3 | 10.8, 11.6 |

That is no gain, and perhaps a loss, so **the choice of peers was not taken.** It is on the branch `trial/least-behind`. With eight slots it has little to choose from. The fix was not timed by itself there.
On that bed the command costs 1.3 CPU seconds of its own, and a traced one took 1 s to connect. It shared the peers' cores, which it doesn't on the Fleet.

**A wrong guess:** that a job falls off a cliff after 5 s, when it stops counting as small. With slower cores, or a slower leader too, the model's worst was 6.2 s.

## With every task logged on the Fleet

Ten small jobs took 4.7 to 6.3 s at the client, and 2.0 alone. The large job took 23.9 s, where it took 20 to 22 alone. About a second of each is [the client's own](job-ends.md).

**A wrong guess:** that they made too many trips to the leader. The first task left within 0.15 s, and the commit took 0.1 to 0.4.
The rest was the slowest of 24 maps, and then of 12 reduces. A map computes for 30 ms alone. Beside the large job most took 0.6 s with their stores, and one or two in each job took 2 s: a slow store, a starved worker, or a wait behind a reduce. Backups came too late, or not for a store.

| Option | Outcome |
|---|---|
| **Clone each task from its start** | Built, where the large job's maps are short. Beside long ones each clone would kill a task. |
| Share a slot, as [a query does](pre-emption.md#guests) | Not built. A worker's heap is for its slots' tasks alone, and a second worker takes a second to start |
| No longer keep small jobs off depots | Done. Depots now grow with the shuffle, so among 300 desktops the rule never held. In the Fleet's model the worst was 3.1 s without it and 3.4 with it |
| No longer wait 400 ms for a holder | Not taken: on 300 modelled desktops with 600 GB the worst went from 5.0 s to 7.7 |

With clones and longer leases, on other machines, the ten took **2.5 to 5.2 s**, and the large job 24.6 where it took 19 to 22 alone. That is one run. The targets of 3 s and a tenth are both missed.

The model's figures are of one seed, with six to eight small jobs. Its tasks vary far less than real ones, so clones gained little there: 3.4 s for 3.3 on the Fleet, and 5.0 for 6.1 on the desktops.

### What that run's slowest waited for

| At the leader, s | Why |
|---|---|
| 4.1 | Both attempts of one map took 1.6 s or more, and both of one reduce 1.7. Each computed for up to 1 s, where it takes 30 ms alone |
| 3.7 | Every slot had one of the large job's reduces, and tasks and their clones waited 1 to 1.9 s behind them |
| 3.6 | One map's two attempts took 2.1 and 1.6 s, where most took 0.5 |

The client added 1.1 s to each. Alone such a job takes 0.9 s at the leader, so 3 s leaves 1 s for all that full cores add to two phases. **The target stays missed.** It would take cores that are kept free, or tasks that outrank the large job's on their PC.

## Open

- The 4.2 s came during the large job's 400 reduces, which don't make 1,000 slots count as full.
- At 10,000 PCs a review comes once a second, and taking a slot back needs two.
- Not built: a lane of its own for a small job's bytes, on disks and the trunk. That would also help where a chunk's only holder on a floor is a depot.
