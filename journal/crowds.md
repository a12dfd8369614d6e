# A leader with 4,000 peers, and a peer with nothing to do

`bench/coordinator` put real seats under 4,000 stand-ins. Other work kept the machine's 32 cores at a load
of 60 to 400 throughout the first runs, so we could not tell how much of any wait was ours.

## What broke, in order

| What happened | Change |
|---|---|
| At the first lost leader every peer asked seven seats and then strangers. The stand-ins ran out of their 20,000 files | One seat at a time, and turns to call on the leader |
| The leader halted in a sort whose comparator read the clock. The simulator's clock stands still in an action, so it could never show this | So does the real one now |
| By reading: 128 askers push the other seats out of a seat's address book | Members are never forgotten |
| With 359 MB live, the leader was resident in 1,135 MB | A young generation of 64 MB, and earlier collections. |
| A job's passes took most of the loop: each idle peer searched all waiting work, ten times a second | 100 peers a pass, and 16 vain searches a tick |
| A put was refused while peers took their turns at a new leader | It is held until they have had them |

After all that, a commit still took 17 s after a kill, a job of 9,000 maps cost the leader its office four times in a
minute, and no run with 2 million objects reached the exodus.

## Getting the whole run through

| What we saw | Change |
|---|---|
| The one process of stand-ins spent most of its time on its I/O threads, and ran out of files during the first join. The leader dropped 5,621 sessions for silence | A thousand stand-ins to a process |
| In a join, 171 of 257 samples of the leader's I/O threads were in checks of certificates. Its beats to the seats wait on those threads | The checks have threads of their own |
| With both changes, at loads of 126 to 216, two joins still dropped 2,608 and 5,066 sessions, and one lost its leader | [The fleet's](fleet.md) longer patience with peers and leaders. The next two joins, at a load near 100, dropped none |
| By reading: each silent peer is named at once to every busy one, so a lull among 4,000 makes 16 million names | 32 a tick, sent with the next beat |
| A calm leader took 0.67 cores, and 0.44 were on its I/O threads, for heartbeats | An idle beat of 2 s. Calm then took 0.51 |
| Reviews were a quarter of the deciding thread's samples in a job | One in 300 ms |
| The leader peaked at 964 MB, with 414 to 438 MB live. A follower has 323 MB live | A collection after 96 MB of growth, not 160 |

The first, second and fourth went in together, and the load fell as the third did, so we can't say which did most.

## Runs with 2 million objects

Each cell has the leader's cores, and the longest wait for a commit. The first column is from before the table's last
three changes. The second is the one in the manual. The others ran the same jar on a full JDK, so that a profiler
could attach. Most of the time two runs shared the machine, with much other work.

| | Before | Final | Final, again | Final, both compilers |
|---|---|---|---|---|
| Machine's load | 21 to 102 | 65 to 141 | 80 to 192 | 32 to 137 |
| Join | 1.29, 0.8 s | 0.87, 0.7 s | 0.98, 0.3 s | 1.54, 0.3 s |
| Puts | 1.27, 2.8 s | 1.09, 2.2 s | 1.02, 2.0 s | 1.02, 1.8 s |
| Calm | 0.67, 0.1 s | 0.51, 0.2 s | 0.53, 0.4 s | 0.47, 0.4 s |
| Job | 1.31, 0.9 s | 0.97, 1.1 s | 0.83, 0.9 s | 1.39, 1.2 s |
| 3,000 leave | 1.02, 0.5 s | 0.70, 0.7 s | 0.69, 0.7 s | 0.69, 0.3 s |
| 3,000 rejoin | 1.37, 0.4 s | 1.02, 0.9 s | 1.04, 0.8 s | 0.79, 0.5 s |
| Leader killed | 2.50, 0.7 s | 1.90, 1.6 s | 1.73, 0.8 s | 1.81, 1.0 s |
| Leader frozen | 2.46, 2.6 s | 1.49, 2.7 s | 1.69, 4.0 s | 1.44, 2.7 s |
| Seconds for the puts | 536 | 402 | 379 | 269 |
| Largest seat, MB | 964 | 894 | 784 | 867 |

A leader on a crowded machine gets less CPU than it asks for, so some of the fall from the first column may be the load's.

## The compiler

The leader's cores over 50 s of the rejoin:

| Threads | Quick compiler, as installed | Both |
|---|---|---|
| Deciding | 0.42 | 0.29 |
| I/O | 0.34 | 0.28 |
| Certificates | 0.19 | 0.08 |
| Compiling | under 0.01 | 0.07 |

A certificate's check is Java's own P-256, and half its samples are in `Math.unsignedMultiplyHigh`, which only the optimiser
turns into one instruction. That makes about 4 ms a handshake, where we had assumed one. In the first column's rejoin, half
of the deciding thread's samples were the inspector's, which looks at each object of each returning peer.

So the optimiser brings the rejoin under one core, but not a failover, and it cost more in the join and in the
leader's first job. We kept the quick one: the choice is made when the JVM starts, before a peer knows that it will lead.

## What is still wrong

- One core is missed, narrowly in a rejoin and widely for the 10 to 13 s after a failover. Not tried: checking
  certificates in native code, and giving inspection and repair a share of the time instead of a count for each tick.
- The published count of peers lags by up to 30 s, so a first join of thousands meets a small office's patience.
- Only the 12 real peers may hold a seat here. A leader that sorts 4,000 candidates has not been measured.

## The idle peer

Resident memory of a laptop peer a minute after its start, one sample each:

| | MB |
|---|---|
| With the start-up cache, `-Xms24m` | 132 |
| With it, `-Xms8m` | 125 |
| With it, interpreter only | 118 |
| Without it, `-Xms24m` | 100 |
| **Without it, `-Xms8m`** | 95 |
| The same, without the command line's classes | 90 |

We had expected the cache to save memory, as it does when peers share a machine. Alone, a peer touches 46 MB
of it. Without it a start took 0.6 s longer. What is left is 27 MB of metaspace, 17 of heap, 7 each of symbols
and code, and 22 of mapped files, so 80 MB needs fewer classes. We didn't find where the 49 MB that stay after
a job are.
