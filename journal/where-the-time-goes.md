# Where the time goes

The risk job at full size, on real processes, before we choose what to speed up and after each big change.
`bench/fleet where` prints these tables, and [its method](../bench/README.md#the-fleet) describes the beds. Seconds are the client's.

## The limit

It is the least time that the scarcest resource allows.

| Resource | What is counted |
|---|---|
| Cores | The rows' own work, and the machines' price of plain TCP for every byte that must move. Runs are sent three times: to two further holders, and to their reduce. Output is sent twice |
| Disks | Three copies of the runs and of the output |
| Ports | The bytes that must move |

The rows' own work is priced at 0.92 CPU s for each GB of input. That is the quickest that the unchanged job has been seen to run: in a throw-away engine with no tasks, spills or network, which read and wrote packed, sealed and checksummed files on a Zen 5 core.
It is the best that anyone wrote, not a proven bound, and the beds' cores are slower. It leaves out TLS and all coordination.

## 0.5.0, where this release began

Measured at 0d02095e with a log line for each step of an attempt, on three different sets of machines. The limits here slow the rows' own work by the 1.8 times that workers were slower on the Fleet.

| | Fleet: 1,000 peers, 200 GB | Office: 4,000 peers, 800 GB | Load: 40 peers, 400 GB |
|---|---|---|---|
| Calm runs | 27.7, 25.4, 26.7 | 55.1, 54.1 | 76.6 |
| The limit | 5.7, by cores | About 5.7; its prices weren't measured | 39, by disks |
| Over the limit | 4.7 | 9.6 | 2.0 |
| Maps: half of the machines, 90%, the last | 17.6, 18.3, 18.6 | 39.0, 41.1, 42.3 | 59.4, 61.4, 62.3 |
| Reduces, likewise | 22.6, 23.6, 24.4 | 47.7, 49.0, 51.2 | 75.4, 76.1, 76.4 |
| Cores in the maps, %: workers, peers, kernel, disk, stolen, idle | 23, 26, 27, 0, 10, 14 | 10, 21, 15, 0, 12, 41 | 19, 19, 27, 11, 13, 11 |
| In the reduces | 42, 13, 17, 0, 5, 22 | 28, 14, 13, 0, 9, 35 | 54, 10, 14, 0, 7, 15 |
| The leader's thread in the maps, %: running, queued for a core | 50, 37 | 80, 11 | 12, 15 |
| Storing one map's runs: typical, slowest 1% | 0.38, 1.9 | 0.36, 4.0 | 4.4, 30 |
| Why the last maps were last | Fetching input | Storing | Storing |
| Why the last reduces were | A second or third wave | The same | The same |

No bed had a long tail. Each asked for a different cure:

- **The Office waited,** for a leader that spent 0.8 ms on each map and for too few depots. So the coordination had to change.
- **The Fleet was busy,** mostly moving bytes. So each machine must do less.
- **Load queued for its disks** in the maps, and left them idle in the reduces.

## After leases, and stores that don't ask the leader

**The question for 200 machines.** With stand-ins on one machine the leader's cost for each map has fallen. But stand-ins move no bytes, and one machine can't hold 4,000 real peers.
So: how much of the Office's time was really the leader's, and what stands behind it? And why did three of 4,000 peers halt on an internal error, which no smaller bed has shown?
The Fleet can't answer either, since its cores are already full.
