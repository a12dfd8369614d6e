# Short tails: four trials, none kept

In a storm the job's end keeps slipping back: a range that gets a new home needs every run, and some run is nearly always lost. A flow model had promised
10% from gathering late, and more from rebuilding with the first blocks that arrive. **No trial showed a gain, so the product is unchanged.** The code is in the two commits
before the one that added this page.

## Where a storm's time goes

This is one storm on the Fleet, in the full-size simulator with `bench/predict`'s prices and a line logged for each attempt. A calm job takes 29 s.

| Seconds | |
|---|---|
| 0 to 34 | Maps, at half their calm rate once the exodus has begun. Three leaders fall in the job |
| 30 to 40 | About 80 reruns, which have all waited for the other maps. The slowest rebuild their input |
| 40 to 50 | Three quarters of the reduces |
| 50 to 56 | Almost nothing. New homes wait for a few lost runs, one after another. One rerun spent 5 s rebuilding |
| 56 to 62 | The rest |

## The trials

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

## Not built: rebuilding from the first 32 blocks of 36

In the trace, a rebuild whose sources all stayed took 0.6 to 1.5 s, and one that lost some took 3 to 5. Taking whole blocks pulls 200 MB through one port, which is 1.8 s
every time, and needs over 32 blocks on the reader's floor. The model also overstates the cost of a sleeper: its sums wait for the leader's warning, where real ones give up after 1.25 s. Mend that first.
