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
three changes. The last two ran the same jar on a full JDK, so that a profiler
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

## One core

Those runs asked how many cores a leader takes when it may have any number. Puts that never pause take what there is, so
that was the wrong question. `--one-core` holds each seat to one. First we profiled the old code once more, on eight cores
at a load of 23 to 57. It took 0.94 cores in the puts and 0.99 in the rejoin. After a kill the starved leader got 0.6 cores,
and needed 70 s to have everyone back. A frozen one cost 3.5 s.

| In the profile | Change |
|---|---|
| A handshake took 3 ms on its own threads, and 66% of that was the JDK's check of one signature | From its 100th caller on, a listener has BoringSSL check signatures. The JDK still checks the chain. Loading the library for every idle peer would add to its memory |
| Five seconds into its term, a leader sealed a copy of the catalogue: 4 CPU-seconds of the JDK's AES-GCM, amid the handshakes | BoringSSL again, and the first copy waits |
| The count of peers was published every 30 s, and an earlier first join had dropped 1,522 sessions meanwhile | At once, on a change of a quarter. Each seating goes to every peer, so not at every hundred |

With these, on one core each, everyone was back 8 to 14 s after each of six failovers; [the manual](seat-rules.md#4000-peers)
has the run. The changes went in together, and the cores were quiet, so we can't say which did most. The price of one core is
in the puts: 586 s, against 386. Unpinned, the deciding thread took 0.6 of a core there, 45% of it in placement.

## A frozen leader

A crowd's seats waited 8 times the leader's longest recent gap between beats. A full collection takes 0.3 to 0.45 s at this size, and
a snapshot about as long, so one ordinary pause bought a leader 3 to 4 s. The rule had been meant for [a swamped leader](fleet.md),
which is late again and again. So the factor now applies to the mean gap over about 8 s, each gap weighted by its length, and
one pause gets twice its length, up to 2 s, as in a small office. `SeatsTest` has both cases: a freeze just after a pause, and a
leader whose pauses grow from 0.5 s to over 7 s, which keeps its place.

## What is still wrong

- A leader that freezes while it is slow, or within 20 s of replacing a silent one, takes up to 16 s to replace. That is the
  price of not deposing one swamped leader after another.
- Only the 12 real peers may hold a seat here. A leader that sorts 4,000 candidates has not been measured.

## The idle peer

We had expected the start-up cache to save memory, as it does when peers share a machine. Alone, a peer touches 46 MB
of it: 125 MB resident, against 95 without. Without it a start took 0.6 s longer.

That left 93 MB at the start and 142 after a job, or 128 and 161 on a desktop. Native memory tracking and a log of loaded classes found:

| What | Change |
|---|---|
| 600 of 4,800 classes were BouncyCastle's providers, which the JDK finds in the jar and builds at the first use of TLS | They are left out of the jar, whose directory is in the heap too |
| The command line's parser stayed, in the peer or in the caretaker | `peer run --folder DIR` does without it |
| Verifying a class loads others that never run | An installed peer, which loads no job's code, doesn't verify |
| After a job, 27 MB were Netty's pooled buffers | A peer's buffers come from `malloc`, which is trimmed |
| Each look for the owner started `loginctl`: 10 ms, or 2.5% of a core. The bench had hidden that by running `true` in its place | One lasting connection to logind. The caretaker takes 0.2% |

Three clusters of three peers ran side by side, and then two, to choose the allocator:

| | Anonymous MB, after puts, gets and jobs | Peers' CPU-seconds in 12 jobs |
|---|---|---|
| Netty's adaptive pool, the default | 93, 107 | 15.9 |
| Its older pool, with chunks of 512 KB | 79, 80 | Not run |
| **No pool** | 64, 66 | 16.0 |

### Why it still misses

After a job a peer has about 27 MB of class metadata, 6 of symbols, 7 of heap, 5 of compiled code and 3 of stacks. The rest of its 65
anonymous MB is the JVM's and the libraries' own. Mapped code adds 20, of which 16.5 are the JVM's. The caretaker is a second JVM: one that
only starts `true` in a loop has 15 MB of its own, and ours has 30, with 1,860 classes.

| Also tried | Result |
|---|---|
| A class archive of just what a peer loads | The file is 44 MB, and a peer touched 41. Anonymous memory fell by about 15 MB, and PSS rose |
| The JDK's base archive, shared by caretaker and peer | On a desktop after a job, 113 MB against 118, and 83 anonymous against 98. But a server, or a caretaker alone while its owner works, would map all 16 MB to save 7 |
| One `malloc` arena | 1.5 MB less, but jobs would inherit the setting |
| Compiling later, on one thread | No less |

Not built: watching for the owner inside the peer. It can do no better than the server's 85 MB, and nothing would then
kill a peer that is stuck when its owner returns. Unmapping clean pages at rest would lower PSS and free nothing.

Of a peer's 0.3% of a core, 0.12 is its heartbeat on the I/O thread and 0.10 the deciding thread's six wakings a second. The compiler is
most of the rest, in the first minutes. An `owner_command` costs a process at each look; looking less often would spend the owner's two seconds.

## In detail

### 4,000 peers on the first release

`bench/coordinator office --one-core --trials 3`, on release 0.1.0: 2,016,000 objects, and 12 real peers with one core each. The other peers are stand-ins with real
certificates and sessions, which move no data. The largest seat took 851 MB, and no session broke outside the failovers.

| | Seconds | Share of the leader's core | Longest wait for a commit |
|---|---|---|---|
| Calm | 30 | 0.44 | 0.1 s |
| A job of 9,000 maps and 400 reduces | 24 | 0.94 | 2.2 s |
| 3,000 leave; rejoin | 60; 62 | 0.82; 0.92 | 0.5 s; 0.8 s |
| Leader killed; frozen, until all are back | 14; 11 | 0.93; 0.65 | 0.7 s; 2.6 s |
