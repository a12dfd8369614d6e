# What a lost leader costs real peers

## The problem

On the Fleet a calm job took 21 s. With the leader killed it took 31.3, and with it frozen 35.8. The targets are 1.5 and 3 s over calm. [Stand-ins](successors.md) had shown 2.6.

**A wrong guess:** that the frozen leader's extra seconds were a timer. In a large office a transfer bears 15 s of silence, and a frozen PC closes no connection.
So every peer logged its greetings, each request of over 0.3 s and each transfer that waited for 1.5 s. After the freeze no transfer waited, and two requests did. The leader's machine is no depot and no home, and peers call off their transfers with it when they hear of the next.

| Seconds after the leader was lost | Killed | Frozen |
|---|---|---|
| An heir leads | 0.5 | 2.4 |
| **The leases are used up** | **1.7** | **2.6** |
| The peers have greeted it | 1.7 | 2.8 |
| They are welcomed | 4.0 | 6.4 |
| It deals its first map | 6.7 | About 9 |
| Maps a second from then on; 720 before | 350 | 380 |

The office stood still for 6 s, and then ran at half speed. The successor had two cores, and this is where they went in its first 5 s:

| CPU seconds | |
|---|---|
| The optimising compiler | 1.7 |
| The quick one | 1.1 |
| The network's thread | 1.2 |
| The deciding thread, loading classes and linking lambdas | 0.7 |
| The same, deciding, mostly in the interpreter | 1.6 |

An installed peer's start-up cache comes from a peer with no seat, so it had none of the leader's classes. And every peer found the successor overdue once a second, and asked it who leads.

## The options

| Option | Outcome |
|---|---|
| **Leases of up to 10 s, and of four times the peer's share of the pending maps.** They were 5 s and a half | Chosen, for maps of under a second. Peers work on for most of what is left, and the successor has little to deal. The model's calm maps end 0.3 s later, since more are taken back at the end |
| **A peer that may lead starts from the whole cache** | Chosen. A takeover then loads about 200 classes from the jar. Its memory was not measured |
| **The peers on the new leader's machine drop their leases** as soon as they hear of it | Chosen. The leader spares that machine anyway, but could say so only after all greetings |
| **A peer that has an heir bears 4 s more of silence** | Chosen. The heirs judge the leader. If they all fall silent with it, the peers search that much later |
| **An idle log proposes at once,** and dealing doesn't wait for the last peer, which is the old leader | Chosen. The successor's ids had waited behind all greetings, and its dealing 0.4 s for nobody |
| The optimiser's thread at the lowest priority | Not taken: first map after 4.6 s for 5.8, in one noisy run. Linux shares cores out between sessions first, so it still uses up the leader's share |
| Compiling from the cache's profiles | No gain: 3.4 s for 2.9. The rehearsal's job is too small to make the leader's code hot |
| The first heir's machine runs no tasks either | Not built. It costs every calm job on the Fleet 1%, and a desktop has a core to spare anyway |
| Each heir first leads a modelled job, in its own process | [Built, and taken out](#heirs-that-rehearse) |

`bench/coordinator job` with 1,000 stand-ins and all six seats on two cores shows the same takeover. These are single runs on a busy machine, and each row has those above it.

| From the election to the first map | Seconds | CPU seconds of its thread; of its process |
|---|---|---|
| Before | 6.1 | Not measured |
| The whole cache, the idle log, the peers' patience, and leases of 8 s | 5.8 | 1.35; 5.2 |
| Leases of 10 s and four shares | 2.9, 3.4 | 0.86, 0.94; 3.3, 3.5 |

At first all maps got the long leases. In `NightTest`'s night of departures, whose maps take seconds, six seeds then averaged 3.16 rooflines for 2.96, and each was worse. We didn't trace why.
On four of those seeds the mean was 3.02 with the old leases, 3.18 with the new, 3.06 with leases that shrink while peers leave, and 3.04 with long ones for short maps alone. Any change to the leader's code moves one seed by 0.15.

## What it costs now

The Fleet again, on other machines, with all that was chosen above and other work on storms and the shuffle. Each fault is one run, and only the first machines had a profiler on every peer.

| Seconds | Before | After |
|---|---|---|
| Calm | 22.3, 20.2 | 20.6, 22.4, 19.2 |
| The leader is killed | 31.3 | **27.2** |
| From the election to the first map | 6.2 | 5.3 |
| The leader is frozen | 35.8 | **23.3** |
| From the election to the first map | About 6.5 | 2.8 |
| Peers that found the successor overdue | All | None |

A frozen leader costs 2.7 s, and **a killed one 6.6, where the target is 1.5.** The two differ by their successors, not by their fates: the killed one's took 4 s over the greetings, and the frozen one's 2.
The killed run was the second job after a storm, and its last reduce was 2 s late. Peers still run dry for 2 to 3 s, and the successor takes 4 s over the last 500 maps.
What stands in the way is the successor's cold code, as the next section shows.

## Heirs that rehearse

The commit "Have a seat lead a modelled job before it starts" has each seat play the Fleet's model on 300 peers, with two changes of leader, before it starts. On the bed above the job with a kill then took 23.5 s for 29.3 and 33.5, and 0.36 ms a map for 0.62 and 0.74.
Some of that is the first leader's, which was cold too. It is the largest gain that is left, and we did not take it:

- It costs each heir 35 CPU seconds, and in a storm the heirs change every few seconds.
- The model would run in the heap of a seat that may hold a gigabyte of catalogue, and write a made-up office into its log.
- It saves seconds, once in a job. A real night lasts minutes.

[Later](warm-successors.md) the modelled job moved into the making of the start-up cache.
