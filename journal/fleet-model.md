# A closer model of the Fleet's storms

## The problem

[Several changes](fleet-storms.md) had been made on the evidence of logs. The model showed no gain, and more reruns, but it had one peer on each PC and a leader that never fell. It could neither confirm nor blame them.

## The model

The branch `trial/fleet-model` has it, with a switch for every option below. Ten peers share 1.8 cores, and two are on duty. A peer's start and a new worker cost CPU, and the leader's messages cost three times as much.
The leader falls at given times: nobody leads for 2 s, and then each peer costs the successor a handshake. It is not on main, since its switches are all over `core`.

    JAVA_TOOL_OPTIONS='-Dtrial=scarce,thrift -Dfalls=14,60' deskfarm sim --full-size --peers 1000 --cores 1 \
        --core-speed 2 --network-cpu 11 --disk-speed 500MB --data 200GB --trunk-gbit 5 \
        --maps 9000 --reducers 400 --start warm --office calm --trace storm.csv

The storms have a span of 20 s. Their exodus is early, mid and late in turn. The leader falls at 30 s in storm 1, 14 in 2, 17 and 45 in 3, 6 in 4, never in 5 and 6, and at 25, 10 and 21 in the rest.
A calm job takes 17 s, against 19 on real machines. Storms take 34 to 50, against 67 to 93, so **the model is still too kind**. It has no handshakes between peers, no cost for a tick and no `FetchPlanner`.

Each figure is one run. Times jump by 10 s according to whether a job ends before a leader falls, so the counts say more.

## The earlier changes, each undone by itself

Storms 1, 2 and 3. All rows open depots as readily as in the next section.

| Switch | Seconds | Maps run again | What else moved | Verdict |
|---|---|---|---|---|
| None | 47, 43, 44 | 32, 517, 622 | | |
| `nocap`: any number of writers at a pair | 46, 44, 44 | 25, 530, 730 | The fullest pair had 25, 19 and 18, for 19, 13 and 12 | Kept: real stores were slow at such pairs |
| `noidle`: mappers as depots | 50, 39, 63 | 94, 280, 514 | | Kept; see below |
| `nohalf`: renewal at a fifth | 46, 50, 43 | 44, 548, 624 | | No gain shown. Kept, since real renewals queued on idle machines |
| `notree`: flat rebuilds | 51, 51, 47 | 46, 517, 637 | A rebuild took 4.9 s, for 4.3 | Kept |
| `nolate`: late sources too | 49, 47, 49 | 29, 547, 587 | | Kept |
| `norelist`: a sleeper's runs stay listed | 48, 48, 45 | 36, 525, 633 | | Kept |
| `noarr`: waiting for the absent half | The same runs | | It never came into play | Kept: `ArrivalsTest` has the scene |

**A wrong guess:** that idle peers as depots caused the extra reruns. Storms 2 and 3 seemed to agree. But names choose those depots, so every variant lost the same ones at the same moments.
Over nine storms, 2,015 maps ran again with idle depots, and 1,961 with mappers.

## New options, each by itself

| Switch | Seconds | Maps run again | What else moved | Verdict |
|---|---|---|---|---|
| `scarce`: input with fewest holders first | 50, 44, 49 | 55, 608, 657 | Maps whose input had no holder: 26, 15 and 0, for 95, 36 and 0 | **Taken.** Real storms ended on rebuilds, which take twice as long there |
| `thrift`: cold workers for only half of the cores | 47, 43, 43 | 34, 469, 523 | Cold starts: 46, 65 and 44, for 156, 166 and 116 | **Taken.** They had a ninth of the real cores |
| `exact`: a writer counts at one pair | 50, 47, 44 | 41, 543, 619 | The fullest pair: 17, 11, 10 | **Taken** |
| `nohedge`: no backup for a rebuild | 46, -, 44 | 35, -, 611 | A fifth fewer rebuilds began, and each took longer | No gain |
| `eager`: reruns don't wait for the other maps | 48, -, 44 | 36, -, 622 | | No gain |
| `awake`, with `scarce`: a silent holder is none | 45, 45, 44 | 44, 646, 653 | | Too little for another rule |
| `four`, with `scarce`: a fourth copy in a storm, after all other renewal | 46, 49, 60 | 13, 346, 210 | 91 to 119 GB copied, for 59 to 74. The maps took 3 s longer | Not taken |

A fourth copy is the only option that cut the reruns, to under half. But it copies 40 GB to save about 250 maps of 0.2 s each, while the cores are full. At first it shared a queue with the third copies, and took 55 s for 54, with 101 reruns for 376.
It stays a job's option, `--live-copies 4`, for costly maps.

## A new leader opened 10 pairs of depots, and not 24

The model's first calm job had 2,700 maps storing at once. A pair was opened for every ten writers, which suits a floor where all write. Where peers share cores, one in five does.
More pairs opened only as writers moved, so warm jobs never showed it, but a first job and every new leader would. It is also why a test of the cap on writers failed: its 40 writers had only a few pairs.

| A pair for every | Calm | Storms 1 to 6 | Until 98% was mapped | Maps run again |
|---|---|---|---|---|
| Ten writers (`ten`) | 21 | 46, 52, 44, 45, 43, 32 | 20, 26, 20, 23, 22, 13 | 15, 334, 371, 120, 47, 112 |
| **Four** (`ten,writers`) | 17 | 47, 49, 43, 43, 34, 33 | 18, 20, 13, 24, 15, 13 | 18, 722, 441, 141, 98, 103 |

Both rows have the three options taken. The reruns rose, perhaps since more maps had finished when the leader fell.

## Together

Means of nine storms, apart from that last change.

| | Seconds | Maps run again | Cold starts | Chunks rebuilt |
|---|---|---|---|---|
| Before | 42.7 | 226 | 144 | 84 |
| `scarce,thrift,exact` | 40.9 | 228 | 46 | 49 |

That is 2.4 times calm, where the target is 1.5. What is in the way:

- **A leader that falls in the exodus.** For 4 s nothing is renewed, and 300 to 500 runs go. Some of their maps then need a rebuild, and all reduces that have moved wait 10 s for those. Not built: a depot that renews its runs with no leader.
- **The reduces** take 12 s or more, against 4 when calm, on cores that are half idle. Each home that leaves must gather again, and waits for any run that has just been lost.
