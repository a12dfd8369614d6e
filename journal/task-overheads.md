# What a task costs a worker, whatever its size

## The problem

A map of the risk job cost about 12 ms in its worker before any row, and a first job took 1.6 times as long as a later one.
The aims were a few milliseconds, and half the cold job's time. **The first is partly met, and the second is missed.**

A throw-away driver gave `Workers` the risk job's tasks, one at a time, and read the worker's threads in `/proc`. The machine was a shared Ice Lake at a load of 50 to 100,
so its times are about twice a quiet machine's, and differences under a tenth mean nothing.

## Where a small map's time went

Maps of 2 MB with 400 ranges, in a warm worker, by async-profiler.

| Part | ms a map | What was done |
|---|---|---|
| Judging the header, and opening the split | 4.0 | It had been 5.8 before [the judge's quick tests](quick-put.md). A put now stores that a head is plain, and maps then don't judge it |
| Fitting length classes to 400 pieces | 3.4 | See below |
| Sealing and writing those pieces | 2.3 | Left. Each is a call of Conscrypt, which sets its key up again |
| Checking the shipped files, before and after | 2.0 | Left. The first check could go, but a changed file would then cost a task |
| Parsing the order, starting a thread and reporting | 2.3 | Left. It runs too seldom to be compiled |
| Reading the worker's CPU time, twice | 1.0 | Once, if one task follows another |

**Length classes.** A column's classes were fitted again whenever its codes seemed to have changed, and in a piece of forty rows they always seem to. A fitting takes 10 µs.
With pieces of two rows it was half of a map. Now a fitting must save a block 48 bits, and blocks of under 16 values have no classes.

| Maps, warm | Rows in a piece | CPU ms before | After | Bytes |
|---|---|---|---|---|
| 67 of 2 MB, 400 ranges | 42 | 2,060, 2,190, 1,580 | 1,750, 1,870, 1,460 | +0.5% |
| 10 of 22 MB, 1,600 ranges | 118 | 1,240, 990, 960 | 1,010, 810, 820 | +0.06% |

**Undone: not looking for child processes** in a worker whose tasks can start none. It saved 1.2 ms in every 200. But a task's word for that comes from its client, and a test showed that
a killed worker then leaves its children running.

A reduce pays about 30 µs for each piece that it opens: a key's derivation, two reads and a call of the cipher. With 9,000 maps that is far more than all the rest of its fixed cost. Only fewer pieces would mend it.

## The cold worker

One peer's share of the Fleet's job, 200 MB, costs a new worker 4.5 CPU seconds, and a warm one 2.0.

| Part of the difference | s |
|---|---|
| The optimising compiler | 0.9 |
| The quick compiler | 0.5 |
| Starting the JVM | 0.2 |
| Code that is not yet optimised, first touches of the heap, and loading libraries | 0.9 |

**The start-up cache is already trained about as well as it can be.** Of 4,161 classes that such a worker loaded, 69 were not in it. The rehearsal now has a job on batches and the memory test too.
That gain is too small to measure here.

| Tried, medians of three | First job, s | Second |
|---|---|---|
| As it is | 4.6 | 2.3 |
| Fewer rounds of loop optimisation, and no escape analysis | 4.5 | 2.0 |
| Less inlining | 4.3 | 1.9 |
| Optimising sooner | 5.2 | 2.4 |
| No profile of calls and casts | 5.0 | 3.0 |
| No verifying, and AVX2 only | 4.7 | 2.4 |
| The optimising compiler alone | 8.3 | 2.8 |
| The quick compiler alone, two runs | 5.2 | 3.7 |

Less inlining looked like a gain. With 400 MB, two runs of it took 5.7 and 5.0 s against 5.2 and 5.1, so nothing was changed.

**Not built: starting workers when the job is submitted.** A worker already starts while its first input is fetched, and only the JVM's own 0.2 s could begin sooner, during the round of samples.
Where the cores are the limit, as on the Fleet, that moves the work and doesn't remove it. On a real night a cold worker is three seconds in six minutes.

What would remove the cost is compiled code in the JDK's cache, or fewer and simpler loops on each row's path.
