# Compiling the leader's code before it leads

## The problem

A killed leader cost the Fleet 6.6 s, and [most of that was cold code](cold-successors.md). In that run's trace the election took 0.7 s, taking up the job 0.5, the greetings 3.8, and the first deal 1.0 more.
The peers had 3 s of maps in hand. A greeting cost the successor about 4 ms of the clock, where a warm leader spends 0.2.

## The options

| Option | Outcome |
|---|---|
| Each seat plays a modelled job in its own process | Tried again. It costs 32 CPU s and a model's heap, and the real classes then undo the code that was optimised for the model's |
| **Play that job once, when the start-up cache is made. A seat compiles from its profiles** | Chosen |
| That, with the compilers' threads at nice 10 | Built in e8db0d20, and [taken out](#on-the-fleet) |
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

## On the Fleet

Debug logs were on, and these machines spent 1.18 times the earlier ones' CPU on a peer's work. Each fault is one run.

| | Earlier machines | With the profiles |
|---|---|---|
| Calm, s | 20.6, 22.4, 19.2 | 24.2, 25.6, 22.6 |
| The leader is killed | 27.2 | **26.1** |
| From the kill to the election; to the first map | 0.7; 6.0 | 0.35; 4.3 |
| The successor's thread in that job, %: running, queued | Not compared | 31, 47 |
| A calm job's ms a map | 0.40 to 0.42 | **0.58 to 0.64** |

So the kill cost 2.0 s over the calm jobs' mean, where it had cost 6.6. **That flatters it:** the peers still ran dry for 3 s, and the calm jobs differ by as much.

**A warm leader did not get cheaper, and may have got dearer:** slower machines explain 0.49 ms. With profiles, the JVM leaves a method that training didn't optimise in its quick code for 50,000 calls, which is five such jobs. That is now 4,000.
On the stand-ins, with that and nice 10, a leader's jobs then took 0.64, 0.30, 0.25 and 0.24 ms a map, and a takeover 1.1 s. On the Fleet they took 2.0, 0.71 and 0.67, in a run in which one machine may have been sick. So the cause is not proved.
Both beds show a first job twice as dear with the compilers at nice 10, which is why that went. The lower count has not been timed by itself.

**Storms gained nothing.** In one whose leader fell in the exodus, the successor dealt its first map 10 s after its election, and then ticked every 2.5 s. Its thread ran for 12 to 30% of the time and was queued for the rest, behind its machine's other peers and its own threads, while a third of the office's cores idled.
That storm took 83.6 s, and two of other variants that kept their leader 55.5 and 46.9. The successor's machine is a depot and a home until it can say otherwise.

Two searches had taken an eighth of a real leader's thread in an earlier storm. Each peer that asked for work had every waiting rerun's holders looked up, and each peer in reserve was weighed for every backup. Both are now cut short. Neither was timed.

### With and without, on the same machines

The build that ships ran with its `leader.options`, and twenty minutes later with that file deleted.

| | With | Without |
|---|---|---|
| The leader's ms for each map, in three calm jobs | 0.56, 0.47, 0.50 | 0.92, 0.95, 0.73 |
| Their seconds | 27.8, 25.0, 24.2 | 25.2, 28.3, 22.1 |
| A job whose leader is killed | 32.3 | 27.0 |

So it makes the leader's thread cheaper, and **no job was shown to be quicker.** The 2 s that a killed leader cost in the first trial was one lucky run.

## What is left

The first heir's machine could be spared as the leader's is, for 1% of the Fleet's calm cores. By the storm above, that is the next thing to try.

Most methods are ready only as the quick compiler's code, with counters. The optimiser takes a method only if it did in training, and a successor's still used 45% of its process's CPU in its first job.
