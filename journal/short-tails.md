# Short tails

## The problem

On 4,000 real peers a calm job of 26.3 s spent its time outside the maps like this.

| Seconds | |
|---|---|
| 0.7 | The client starts, and submits |
| 0.45 | The sample |
| 3.4; 4.6; 7.0 | From the first reduce until half of the PCs had finished; 90%; the last. Their work was 2.7 s for each slot, and 0.5 s of fetching and storing |
| 0.5 | Tags, and the commit |
| 1.0 | From then until the client had ended |

The 1,600 ranges went to 796 slots, since the leader's machine runs no tasks, so eight made a third wave. One machine was four to seven times as slow as most, and had been throughout the maps, but kept its eight ranges: 12 s in one run.
Each reduce was ordered only when the one before had computed, and asked the leader where to store each chunk.

**A wrong guess:** that the sample mattered. The model gave it 1.8 s, but only because its peers fetched their neighbours' chunks over the network, where real ones open the files. With that mended the modelled Fleet takes 23 s, not 29.

## The design

- **Paces.** The leader keeps each PC's geometric mean time for a byte, beside the PCs that ran such tasks at the same time. A cold first task doesn't count.
- **Homes are balanced by time** (`HomeBalance`), from 30% of the maps to the last reduce. A home that would end over half a reduce after the ideal sheds ranges to those that would end first, if the range can be gathered by then.
  Only [some of a PC's pace in the maps](#what-the-maps-say-of-the-reduces) is expected to last.
- A PC that is twice as slow as most takes no other's range, and backs no reduce up, until nothing has finished for as long as it would take.
- **A slot's next reduce is queued** behind its first, if reduces should take under 3 s and the PC keeps pace. It is taken back if the first proves both long and late.
- **A reduce's order says where to store** its first eight chunks, if reduces take under 5 s. It asks the leader only if one of those PCs fails.
- The commit no longer looks at every part in every tick while it waits for tags.

## What each change gained

Single runs of the full-size model. The first bed is the Fleet with 120 GB and 404 ranges for 200 slots. The model's machines are all alike, so it was patched: 1% of them five times as slow, 3% 2.5 times, and the rest within about 15%.

| From the last map to the commit, s | Uneven machines |
|---|---|
| Before | 5.3 |
| Balanced homes, with each PC assumed to have begun with two usual tasks | 5.4 |
| With half a task | **4.6** |

A PC that is five times as slow finishes only five maps, so the first guess hid half of its slowness, and it kept one range. That ended as late as two had. The last row also has the mended reading of neighbours' files, which reduces don't use.

| The modelled night of 4,000 PCs | Reduces | From the last to the commit |
|---|---|---|
| Before | 70 s | 37 s |
| Balanced homes, and the commit | 76 s | 10 s |

Its reduces store seven chunks each, and their 140,000 questions fill a fifth of the leader's thread. Advice ended that, but [went stale](cheaper-dealing.md#what-stands-in-the-way) in their long queues.

**Taking a queued reduce back went wrong twice.** At first it went when the one ahead had run 1.5 times as long as was guessed. The guess was low, so sound queues were broken up, some just as they began, and cold PCs fetched their ranges again.
Then it went after 3 s, and on the modelled Office, whose reduces take 3.1 s, all 790 went at once. Now some reduce must have finished, to say what is late.

## What stands in the way

On the modelled Office the reduces still take three waves' time, 10.7 s for 6.6 s of work. Eight ranges with busy keys are two to 2.7 times the usual size and get a slot each, so eight other slots have three.
Finer ranges would cure that, but with 36,000 maps a piece is already 1.6 kB. Real machines differ more, and their quick ones should absorb the extra ranges. **None of this has been timed on real machines yet.**

The client's last second is not traced. In the model the leader's thread is full for that long: it frees the runs, tells 800 PCs to forget the job and orders the output's repair, all ahead of the second round of tags that the answer waits for.

## What the maps say of the reduces

At first a slow PC's pace was taken at face value, and a quick one's by its square root. In a calm job on the real Fleet, 28 homes then had one range and 36 had three or four.
Many of the "slow" ones were done with their range after the usual 1.2 s, and fetched another's, which took 0.5 to 1.6 s. They were among the last to end.

These are the geometric means of four warm jobs.

| A PC's maps took, over the usual | 0.47 | 0.61 | 0.78 | 1 | 1.28 | 1.65 | 2.12 | 2.72 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Its reduces took | 0.79 | 0.88 | 0.94 | 1 | 1.11 | 1.21 | 1.51 | 1.58 |
| Reduces measured | 51 | 141 | 474 | 476 | 307 | 112 | 26 | 5 |

So the power is about 0.4, and the correlation only 0.3 to 0.4. A map shares its cores with the shuffle, of which some machines carry more.
Now 60% of a PC's difference is discounted, up to a factor of 1.6, so a PC that is five times as slow still counts as three. Its own reduces soon outweigh its maps.

On the next Fleet 13 to 16 homes had one range, where 22 to 28 had. **But the reduces were no shorter:** about 5 s, for 2.7 s of computing in each slot. The last were single reduces of 3 to 4.5 s, and ranges that were fetched late.
Before them each slot stands idle for 1.3 to 2.1 s, while the last maps fetch their input from other PCs and store their runs.

That is fitted to a bed whose cores are all of a kind. A PC whose cores are really half as fast is underrated until it has reduced. A task's CPU time would tell the two apart, but attempts don't report it.

## A slow PC's second range

**This was taken out again in 76a811d7, since it slowed Load.** There the reduces took 36 to 41 s with it, and 24 to 25 without. The code is in 063d5873.

In a calm job on the real Fleet, the last reduces were the second ones of slow machines. Each had been queued behind its first at the start, where balancing could not move it, though the first's progress showed within a second that it would be late.

So a PC that was 1.1 times as slow as most had its next reduce queued only 0.3 s before its last should end. A running reduce's progress counted in its PC's pace, and once the maps were done a range was taken to move at a port's speed.

| From the last map to the last reduce, s | Before | After |
|---|---|---|
| The model with uneven machines, three draws | 4.8, 4.6, 5.2 | 4.7, 4.7, 4.5 |
| Its backups | 20, 12, 20 | 6, 10, 9 |
| The same, with reduces twice as long | 7.5, 7.4, 7.8 | 7.9, 7.4, 7.4 |
| The real Fleet: the second and third jobs after each start | 8.3, 7.0 | 7.5, 6.7; 8.4, 9.1 |

**No gain in time has been shown,** only fewer backups in the model. Those real machines were more uneven than the last. Their reduces took 1.7 s at the median, and the job ended with first reduces of 4.2 to 5.4 s, or with moved ranges whose fetching slowed the machines that took them.

**It was tried only with two ranges to a home, and should not have been kept without a gain.** On the real Load bed a home has 18. There the reduces took 37 to 42 s in four calm jobs, against 17 before: ranges went back and forth, and one PC fetched 3 GB.
By reading, one reduce's noisy progress rescaled all 18 waiting ranges, in every round of balancing.

**Balancing follows noise without that change too.** In the fault simulator, 12 PCs had 180 tiny ranges, and each reduce took 2 to 5 s at random. Ranges moved 6,300 to 6,800 times with the change, and 6,800 to 8,200 without it, in three seeds.
Moves of such small ranges are priced at nothing, so that story can't tell the two apart, and no test guards against this regression. Balancing prices each move alone, and should charge a port for those that it has already been given.

**Starting reduces during the last stores was not built.** In four real jobs the last map ended its computing only 0.1 to 0.4 s before the last store. Slots idled for 1.3 to 3.3 s, but they waited for a few maps that were slow to fetch or to compute.

## When reduces start

They could start before the last map if each zone had two bands, mapped in turn, so that the first is reduced while the second is mapped. Every split is then read once more. **By the roofline that can't pay, so it was not built.**

| Seconds, computed | Half of the reduces, hidden at best | Reading the input again |
|---|---|---|
| The night, held by its disks | 20 | 83 |
| 40 PCs with 400 GB, likewise | 7 | 15 |
| The Fleet and the Office, whose cores are full in both phases | 0 | More |

[Load's cores are nearly full in both phases too](full-disks.md#on-load-itself). What idles them is the wait for the last stores: 3 to 4 s there, and about 1 s on the Fleet.
A run could be listed once it is computed, and a reduce begin on it, since `Winners` refuses one that read other runs than the winners. That is not built.

## Earlier trials, for storms

In a storm the job's end keeps slipping back: a range that gets a new home needs every run, and some run is nearly always lost. A flow model had promised
10% from gathering late, and more from rebuilding with the first blocks that arrive. **None of these trials showed a gain.** The code is in the two commits
before the one that added this page.

### Where a storm's time goes

This is one storm on the Fleet, in the full-size simulator with `bench/predict`'s prices and a line logged for each attempt. A calm job takes 29 s.

| Seconds | |
|---|---|
| 0 to 34 | Maps, at half their calm rate once the exodus has begun. Three leaders fall in the job |
| 30 to 40 | About 80 reruns, which have all waited for the other maps. The slowest rebuild their input |
| 40 to 50 | Three quarters of the reduces |
| 50 to 56 | Almost nothing. New homes wait for a few lost runs, one after another. One rerun spent 5 s rebuilding |
| 56 to 62 | The rest |

### The trials

Each cell is one storm, in seconds, without and with the change. Any change gives a storm a new course, which moves it by about 10 s.
There were too few runs to see a gain of 10%; it would take 15 storms for each.

| Change | Storms | Calm |
|---|---|---|
| **Gather late:** name homes when the maps have just time left to gather, or at 80%; early if a home gets over 300 MB. With homes by speed | 60 to 62; 70 to 67; 65 to 59; 54 to 67; 54 to 66; 43 to 43 | 29.1 to 29.4 |
| **Rerun early:** a lost map stops waiting when 10 s of maps are left, and not 2 | 54 to 50; 43 to 43 | |
| **One successor for each shelf,** chosen by a hash of its holders, so that losses are fewer and larger | 62 to 61; 67 to 69; 50 to 55 | |

- Gathering late was 3 s worse on average. The earlier 10% came from a simulator that did not charge the leader.
- With one successor, more maps ran again each time: 93 to 150, 441 to 676 and 183 to 224. A guess is that a shelf's copies queue at their one target.
- Rerunning early is the one to measure further.

**Homes by speed** gives a PC ranges in proportion to how fast it has mapped, so that the last ranges don't fall to slow PCs in a wave of their own. It needs homes to be named late.
In a scripted test, a PC of half the speed then gathered less than the others. The first version judged by a PC's last four maps, in steps of a quarter. That made a calm job on equal
machines **slower,** 31.0 s against 29.1, since chance gave two homes a third range. With 32 maps and whole steps of 1.3 it took 29.4. The simulator's machines are all alike, so the gain could not be measured.
Without gathering late, the same could be had by moving ranges off plainly slow homes at 80%.

Rebuilding from the first blocks was [built later](rebuild-race.md).

## Backing up the last short maps by their age

On the Fleet most slots idled for 1.3 s before the last map won, and those maps had no backups: a transfer gets one only once it has stood still for over 3 s. So 8b37c8cd backed up each of a large job's last short maps once it had outlasted the mean.
The model has no such tail, and showed nothing: 23.3 and 23.0 s with it, and 23.0 and 22.8 without.

| From the 8,900th map's end to the last win, on 1,000 real peers | Seconds |
|---|---|
| With it, on two builds | 2.7, 2.4, 3.2, 2.4; 3.5, 4.4 |
| Without, on a third | 4.6, 2.9 |

**No gain was shown, and it was removed.** In the one tail that we read, the last five maps each fetched their chunk for over 2 s, and each one's backup was nearly as slow. We take it that both read from one busy holder, but the trace doesn't name it.
A backup on another holder, which need fetch nothing, was not tried.
