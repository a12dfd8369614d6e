# Simulations as jobs that last

**Problem.** A trial of 0.5.0 as an insurer's user found that `farm.map` ended with its client, lost 999 results to one exception, and could not be retried.
With default options, 5,000 scenarios with scipy, statsmodels and numba took 260 s where four local processes took 40, since each of 256 tasks imported the packages again.

**The invariant.** The stored results equal those of each item run in a new process, each exactly once, and a retry runs no finished item again.
`SimulationsTest` checks the second and third parts in the simulator, through killed leaders and peers. `test_runs.AsInANewProcess` checks the first, and `offices.Churn.test_stored` all three on a real cluster, from the wheel, with the client killed too.

## What kind of job

| Option | Verdict |
|---|---|
| A generator job, which could already be retried | `map_batches` follows a query, and needed a retry too. A `map` with no output would have needed a place to write. Not built |
| **A query whose last stage can be suspended** | Chosen. The stage waits among the failed jobs as any other, and the query keeps its tables and intermediates. Only a stage that stores a function's rows does so |

The items are no longer rows of `range(N)`, which went through a shuffle and DuckDB. Each share is a split of the stage's empty input, so the ledger and the dealer needed nothing new.

Python writes the stored CSV. Passing the function's rows through DuckDB would have spelled them for us, but needs a reader of Arrow in Java. A test stores each type's awkward values and reads them back.

Stored results name the user's classes, and don't carry them: a PC writes the output, and a class that it could define would run on the reader's account.

## Sizing tasks

A map takes ten seconds of shares, by the last maps' times, and fewer as the backlog shrinks. The first has one share.

Times mislead when the cheap items come first. Dealing the items in a scattered order would have cured that, but a failure would then come at a random point, with little finished.
Instead **a map may stop early**: after 20 s, or before an item that raises. It wins for its first splits, and the rest go back to the backlog. So the items before a failure are kept, and the failing one runs once more, as the first of its own task.
A rerun of a lost part may not stop early, since only the same task can replace a winner.

## A new process for each item

The plan was to fork after the imports. **A wrong guess:** that a fork would cost 3 to 5 ms. Milliseconds for each item, with 160 MB of imported packages, on an idle 32-core virtual machine (AMD EPYC, Linux 6.18), in the quietest of six runs:

| | An empty fork | The item in a fork | The item with no fork |
|---|---|---|---|
| As it is | 19 | 76 | 34 |
| `malloc` keeps what is freed | 18 | 72 | 33 |
| The heap collapsed into huge pages | 14 | 71 | 34 |
| That, and `PYTHONMALLOC=malloc` | 9 | 67 | 34 |
| `PYTHONMALLOC=malloc`, freed memory kept, and `glibc.malloc.hugetlb=1` | 10 | 51 | 32 |

The noisiest run was up to twice as slow, in much the same order. The item takes 6,700 page faults, many of them to copy pages whose reference counts it changes. So a fork for each item gives 2.2 times local processes, and 1.6 at best.
The last row also slows plain Python and reaches the programs that an item starts, so it was not kept.

| Other ways | Verdict |
|---|---|
| A fork for each task | Tasks now depend on the clock, so an item that changes a global would give results that differ from run to run |
| Copying the dirtied pages back after each item | Exact, but it must replace the memory of a running interpreter, and undo mappings and descriptors. Not built |
| Comparing the heap's objects after a batch of items | Libraries' caches always change, and native state is unseen. Not built |
| **Going by the function's code, as for Java jobs** | Chosen |

A function *only computes* if it and its items name nothing but listed packages, no name that looks like a setting, none of `os`, `open`, `getattr` and the like, and assign attributes only of `self`.
Its items then share a fork. Each unpickles the function anew, with its globals, classes and caches, and the global generators of Python, numpy and numba are reseeded. If unpickling takes longer than a fork, it gets forks. So does every other function.
A mistaken "no" costs only time. A mistaken "yes" needs a package that keeps hidden state, as old versions of ARPACK do for their starting vector, or that hands out its own objects from a call.

**The names alone were not enough.** On real peers, each item saw the last one's `norm.random_state = seed`, if any class had a field of that name, and its `USFederalHolidayCalendar().rules.append(...)`.
No rule on names tells those from changes to the item's own objects. So a shared fork now notes all that the code's names reach in its packages, and ends after an item that has changed any of it.
Code from `exec` or `python -c` was not looked at at all, since it has no file, like a data class's methods.

## What the interpreter does ahead, and what could differ

| It does once | A new process would | So |
|---|---|---|
| Import what the function names, and what its first forks went on to import | Import whatever version is there | An interpreter serves one job. [One that served many](bugs/map_runs_old_version_of_package.md) ran an old package |
| | Follow an item's `sys.path` or variables | Code that names those gets no imports ahead. A module that a fork found elsewhere is left out |
| | Seed a package's own generators from the system | They are found after each import, by the entropy that they drew, and reseeded in each fork. Those that were given a seed keep it |
| | Seed the generators in a package's native code | Those can't be found, so only listed packages are imported ahead at first. Others follow once a fork has loaded them with no extension module. Without this, [DuckDB's `random()` repeated again](bugs/map_tasks_repeat_random_draws.md): 3 numbers in 24 |
| Unpickle the function | Have polars' threads | A function that holds a polars frame is unpickled in each fork |
| Compile the signatures that numba compiled in a fork | Take the globals as the item left them | Not done for a function that reads a global which any code assigns |

Left as limits: a generator in a library that `ctypes` loads, a value that a package computes at import, and a global array that an item changes in place before numba first compiles.

**What went wrong.** Unpickling a generator seeds it from the system and then sets its state, so the first version reseeded the user's own generators. An existing test of shared generators caught it.

Items are now pickled one by one. A large object in many items would have been sent that many times, so a first pass finds what several hold.

## Figures

`bench/simulations`, with four peers of one slot on four cores that other work shared. Each is a single run, and the load changed within it.

| Items | Local processes | `farm.map` | Ratio |
|---|---|---|---|
| 600 | 12.8 s | 17.0 s | 1.32 |
| 5,000 | 103.5 s | 103.4 s | 1.00 |

There, at a load of 140, 20,000 empty items took 7 s. The cookbook's quarter-end run took 30 s with its 157 MB environment, and its GLM 61 s with the making of its table.

On a quiet machine, 5,000 items were then timed three times on each of two builds. Before forks were watched for changes to packages, `farm.map` took 46.5, 47.6 and 48.9 s, or 1.05, 1.10 and 1.18 times local processes.
With that, it took 47.5, 48.3 and 58.5 s, or **1.19, 1.27 and 1.18 times,** where the target is 1.25. The host was busy in the last run. Six long tasks beside two queries a second took no longer than alone, in all six runs.
