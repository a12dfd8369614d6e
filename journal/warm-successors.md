# Compiling the leader's code before it leads

## The problem

A killed leader cost the Fleet 6.6 s, and [most of that was cold code](cold-successors.md). In that run's trace the election took 0.7 s, taking up the job 0.5, the greetings 3.8, and the first deal 1.0 more.
The peers had 3 s of maps in hand. A greeting cost the successor about 4 ms of the clock, where a warm leader spends 0.2.

## The options

| Option | Outcome |
|---|---|
| Each seat plays a modelled job in its own process | Tried again. It costs 32 CPU s and a model's heap, and the real classes then undo the code that was optimised for the model's |
| **Play that job once, when the start-up cache is made. A seat compiles from its profiles** | Chosen |
| That, with the compilers' threads at nice 10 | No gain shown, and the first leader's code was late where it shared its cores |
| Lease every pending map once they fit in a lease | Not built. 18% were pending at the kill, but the job would still wait for the greetings and the results |
| The first heir's machine runs no tasks | Not built. It costs every calm job |

JDK 25 keeps in its cache which methods a training run compiled, and their profiles. With `-XX:+AOTCompileEagerly`, which is experimental, it compiles each as soon as all the classes that it used are initialised.
So the rehearsal that makes an installed cache now ends with a modelled job on 150 peers, through an exodus and two changes of leader, and lists the classes that are initialised by then. A peer with both compilers initialises those 3,000 when it is given a seat.
No made-up office is ever in a peer's heap or log. An earlier try of the profiles had shown nothing, since the rehearsal's own job is too small, and nothing initialised the classes.

## What each gained

`bench/coordinator job`'s bed, with 1,000 stand-ins, 9,000 maps of 0.3 s, a profiler on every seat, and all six seats on two cores of a machine with a load of 60 to 90. These are single runs, so the CPU times say more than the seconds.

| | Before | Profiles, first try | That, nice 10 | A job in each seat, on four cores | **As it landed** |
|---|---|---|---|---|---|
| From the election to the first map, s | 2.9 | 2.2 | 1.35 | Not kept | **1.2** |
| The deciding thread's CPU in that time, ms | 931 | 523 | 441 | Not kept | **355** |
| The whole process's | 3,670 | 2,360 | 1,260 | Not kept | 1,520 |
| The thread's ms a map: a leader's first job | 0.62 | 0.30 | 0.52 | 0.32 | **0.28** |
| Its second | 0.38 | | | | **0.26** |
| The job in which it is killed | 0.49 | 0.38 | 0.35 | 0.31 | 0.34 |

The first try's model had no exodus, and its messages were never encoded or parsed.

## What it costs

- Making the cache takes 20 to 30 CPU s more, once for each release on each PC. It grew from 120 MB to 130.
- A seat spends 5.6 CPU s in its first 20 s, and 29 MB. Without a seat, a peer pays nothing but the few methods whose classes it uses anyway.
- **A wrong guess:** that pacing the classes would halve that. Two thirds of the quick compiler's 10 s had gone on searching its own queue. A lone seat now takes 4.6, but six on two cores still took 10 each, since their queues grew all the same.
- A checkout's `./deskfarm` and the Windows package have no such profiles.

## What is left

Most methods are ready only as the quick compiler's code, with counters. The optimiser takes a method only if it did in training, and a successor's still used 45% of its process's CPU in its first job.
