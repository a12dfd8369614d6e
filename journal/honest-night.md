# Charging the modelled leader

## The problem

`sim --full-size` charged its leader 20 µs a message and nothing for deciding. It gave the company 29 minutes with a leader that needed 1.5 cores of its one thread. Real leaders of 1,000 and 4,000 peers were full throughout the maps.
It also wrote a run twice where a peer writes it three times, read all columns where the job reads 63% of the bytes, and never lost its leader.

## How to charge

| Option | Follows the code | Replays | Verdict |
|---|---|---|---|
| A price for each map, fitted to a bed | No | Yes | It would hide every gain and every regression |
| The thread's CPU time | Yes | No | One seed varies by a third with the machine's load, and the first seconds are the compiler's |
| The processor's instruction counter | Yes | Nearly | Virtual machines don't offer it |
| **Counting the leader's own bytecodes** | Yes | Yes | Chosen: `CountedCode`, 170 lines on the JDK's class-file API |

A second copy of `core` adds each block's length to a counter. A call into a library, or an allocation, counts ten. So **a library's loops and cache misses are not seen.**

**A step costs 2 ns on a standard core.** That was a first guess, and was left, since with it the modelled leader of the Office is 98% busy in the maps (really 80%, and 11% waiting for a core), and the Fleet's 40% (50%, and 37% waiting).
The simulator itself, on cores about twice as fast and with both compilers, takes 0.45 to 0.55 ns a step in long nights, and 1.7 in the Office's short one. Leaders later got the optimising compiler, so the price was divided by 1.45; the figures below are from before that.

A leader's seat is on a PC drawn at random, and goes when that PC does. An election takes 0.5 s, or 2 s after a silence; the rest is the product's own code.

## The beds

`bench/predict` has their options. The cores' speed is from the workers' measured CPU time, their number is less what the host took, and the 10.1 s/GB is what plain TCP cost there. The real times were known, but nothing was adjusted to them. These are single runs, with 0.5.0's scheduler.

| Bed | Run | Real, s | Model, s | Error |
|---|---|---|---|---|
| Load | Calm; cold | 76.6; 77.9 | 61.2; 62.6 | -20%; -20% |
| | 30% crash | 135.7 | 88.0 | **-35%** |
| Fleet | Calm; cold | 26.7; 43.3 | 28.7; 33.7 | +7%; -22% |
| | 30% crash; a storm | 37.5; 67.3 | 37.6; 51.3 | 0%; -24% |
| | The leader is killed | 42.0 | 30.3 | **-28%** |
| | 30% sleep | 26.5 | 41.8 | **+58%** |
| Office | Calm | 54.6 | 47.5 | -13% |

The Office's other four runs, and the Fleet's second storm, were not played.

- **Load's maps take 45 s, and really 61.** The reduces agree: 16 s and 14. Real stores queued for up to 30 s while the median disk wrote at two thirds of its cap, which looks like a few slow machines that every writer meets. The model's machines are all alike.
  A spread of speeds would close the gap, but none was measured, so it would only have been fitted. Later calm runs there took up to 90 s, and the crash was timed once.
- **A new leader costs the model 2 s, and really 10.** Its code is never cold, its machine runs no tasks, and handshakes are free.
- The sleepers' miss was not traced.

**With leases and lists of depots** the model gave the Office 36.6 s, with the same options, and real peers on other machines took 27.6: **+33%**. Its leader went from 16.0 to 10.2 billion steps, so it does follow the code.
But that is 0.69 ms a map, and the real one took 0.33. Those machines' workers were a fifth quicker too, which explains only part. So the price of a step, or of a message, may be up to twice too high. Measure both on one real leader before trusting the figures below.

**Peers that share a machine** needed only pooled cores and disks. The product's own `CoreSharing` then keeps a fifth of them on duty, as it does there.

**Desks' test changed its reference.** The model wrote every gathered piece to disk, as `d0213ab` did, and was held to that build's 110 s. It now keeps 1 GB a slot in memory, as peers have since, and is held to the later build's 94 s.

## The office's night

4,000 PCs and 60 TB at 18:00, with leases and lists of depots: **530 s**, where the roofline is 245. With 0.5.0 and an uncharged leader it was 365.

| | Maps | Reduces |
|---|---|---|
| Half of the PCs had finished; 90%; the last | 398; 410; 424 s | 487; 490; 496 s |
| Slots computing; slowed; awaiting input; storing; with no task | 20; 3; 1; 31; 45% | 76; 4; 4; 5; 11% |
| Cores; disks; the leader's thread | 35; 50; 98% | 81; 17; 91% |
| The last 1% of the tasks began at, and spent longest | 373 s; running | 478 s; running |

The PCs wait for the leader. From the last reduce to the client's answer took 34 s more, with the leader still over 90% busy; that was not traced.

## The company

With 0.5.0's scheduler the leader was full from the submit on. After 18.5 minutes 27.9% was mapped, cores and disks were 9 and 13% busy, and the job's own forecast was **71 minutes** in all. It was stopped there.
Uncharged, the same night had 22% mapped at 6 minutes.

**It does not play in 15 minutes.** It fits in 15 GB, loads in five minutes, and then takes one to two seconds for each of its own. The leader's code is 55 to 78% of that, so the simulator can't be much quicker than the leader is cheap.

| Found in the leader | Share of the simulator | Change |
|---|---|---|
| `TagReader` searched all open questions for each page | 8 to 11% | They are kept by holder |
| `Evictor` paid for a search only if it found too little | 5 to 14% | It rests for what it has searched, and first asks whether it could act |
| The sweep counted a group's blocks again for each chunk, and looked for moves during a job | About 10% of a twentieth's | Once for a group, and not then |
| Repair chooses a target, and then finds its link booked | 9 to 13% | Left |

The first two are in no later profile's first rows. With the third, and with [even disks](even-disks.md), a twentieth's leader went from 85% busy to 58%.

## What it caught

Once writers chose their own depots, a test's night took 76 s in place of 50. Its floors have 48 PCs on one switch and 2 on another, and those two got a copy of every run. A large job now ignores such a switch, and the night takes 42 s.

## A wrong guess

That a change of leader needed only the seats. The homes shared one list of the feed's editions, and each leader numbers its own. The first night with a change stood still for good.

## Load, predicted beforehand

The prediction was made an hour before the run, with the prices of the earlier bed, on a draft of 0.6.0.

| | Predicted, s | Real, s | Error |
|---|---|---|---|
| Calm | 61.6 | 73.7, 70.7 | -15% |
| Cold | 62.7 | 78.9 | -21% |
| 30% crash | 90.3 | 100.8 | -10% |

The model has no queue of syncs, and needs none: its disks never lose time by serving many writers, which is what that queue gives real ones. Without it the real job took 84 s.
It misses that the real cores were nearly as full as the disks, with 29% in the kernel and 13% taken by the host.
