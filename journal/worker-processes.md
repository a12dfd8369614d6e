# One worker for all slots, and what its flags are worth

The 8 GB job gives each of 12 peers about 30 maps and two cores, so starting a JVM and compiling the
job are a large share of its time. (What tasks may share was [decided again](isolating-tasks.md) later.) The question was how many JVMs to pay for, and how to set them up.

## Method

A throw-away driver gave `Workers` one peer's share of the risk job: 660 MB of generated claims as 30
maps and then 2 reduces, two at a time, pinned to two cores. "Cold" is the first job in a new worker
and "warm" a repeat. The machine (32 AMD EPYC cores, a VM) had a load of 25 to 35 from other work,
which starves a process at `nice` 10. So wall times are nearly useless, CPU times vary by about 20%,
and only large differences count. Every run's output had the same size; its content was not compared.

## A JVM for each slot, or one for all

Medians of five runs, with their ranges. A JVM for each slot needed no code of its own: it is two
`Workers` of one slot.

| | Cold CPU s | Warm CPU s | PSS, MB |
|---|---|---|---|
| One JVM, a class loader for each slot (chosen) | 10.8 (9.7 to 12.7) | 6.5 (5.7 to 9.0) | 340 |
| One JVM, one class loader | 11.9 (9.7 to 13.4) | 6.0 (5.5 to 6.8) | 340 |
| A JVM for each slot | 14.8 (13.2 to 16.6) | 6.7 (5.2 to 7.9) | 420 |

A second JVM compiles everything again, for 4 CPU seconds. A loader for each slot keeps a job's static
fields from being shared by two threads, which could give a wrong answer silently. We expected it to
cost a second compilation of the job, and could not measure one.

A fresh loader for every task would be safer still. In an earlier series of three runs it took 11.8
warm CPU seconds against 7.1. So a loader is dropped only after a task that failed or was cancelled,
and only if its classes have a static field that is not a constant.

Sharing makes blame harder: when the JVM dies, either task may have killed it. Reporting both as
nobody's fault would let one poisonous task go from peer to peer, killing a neighbour each time. Both
instead run again at once, each in its own JVM, and the coordinator hears only the true verdicts.

## The nursery: a wrong guess

We began with 32 MB, thinking that tasks hardly allocate. They allocate little for each record, but
each map grows buffers of tens of megabytes. These were promoted, and the serial collector grew the old
generation to its limit before it collected. One run each, of three jobs:

| | Cold CPU s | Warm CPU s | PSS, MB |
|---|---|---|---|
| Serial, 32 MB nursery | 14.4 | 6.3 | 2,043 |
| Serial, 256 MB nursery (chosen; commit 1bf2edd) | 9.9 | 5.2 | 380 |
| Parallel | 9.9 | 4.8 | 845 |
| G1 | 10.8 | 4.9 | 453 |

The nursery was later halved, once maps and reduces passed their buffers on: see
[first-jobs.md](first-jobs.md).

## The compiler

Nearly all of the gap between cold and warm is C2. In one logged run it was busy for 6.2 s, of which
2.5 s went on four compilations of the job's `reduce`.

These were all within the noise, in five or seven runs each: less inlining, less unrolling, no tiers,
no background compilation, no huge pages, no replay of the start-up cache's profiles, and training that
cache on 90 MB rather than 0.2 MB. `-XX:InlineSmallCode=600` gave 9.3 cold CPU seconds against 9.3, and
4.9 warm against 6.1. It is on, and a new worker warms the engine up: the engine's own
measurements of cold tasks showed a gain from the two together. All of these deserve a second look on a quiet machine.

## Starting

From the call to the result of a one-line map, as the median of five, before there was a warm-up:

| | ms |
|---|---|
| No start-up cache | 844 |
| With the cache | 535 |
| A spare, started 1.2 s earlier | 61 |
| A warm worker (300 tasks): Java; `cat` as a script | 3.9; 9.0 |

The last row includes the engine's own work of opening a chunk and sealing an output. A spare held
100 MB, more than a whole idle peer should, so it is started on a hint and let go after two minutes.

## In detail

### Starting workers

A peer runs no user code itself. It starts worker JVMs at low priority (`nice` 10, and on Linux 19 for the tasks), in its own process
group, and gives them tasks and keys over a local socket. A worker ends, with all that it started, as soon as
that socket closes, however the peer went. On an enrolled Linux PC, workers and their scripts are
[confined](../docs/security.md#confined-jobs): they can't open the peer's key, settings or seat.

### Workers and shipped files

Scripts have processes of their own. A worker serves any jobs and parameters of one user with the same
`--memory`, and stays for two idle minutes. A peer keeps at most one more idle worker than it has slots.

A worker starts while its first task's input is fetched, or at once if its peer restarts within two minutes of
running a task. Starting it and compiling the engine cost about three CPU seconds.

Shipped files are unsealed into the worker's folder once for each set of digests, and go with it. They are
checked before each task and again before its result counts: 16 MiB by checksum, the rest by size and times, and
all by checksum every ten minutes. If a virus scanner or a task has changed one, they are unsealed again, and
the tasks that were using them run again.

### Failures

| What happens | Result |
|---|---|
| The job throws | The attempt fails. The worker takes no new task, in case a flipped bit in it was the cause. |
| It calls `System.exit`, crashes or fills its memory | The attempt fails. If the worker was shared, each of its tasks first runs again in a worker of its own, so only the culprit is blamed. |
| It is silent for `--task-timeout` | The attempt fails. Time in which the PC was asleep or frozen doesn't count. A task that is still loading, or whose worker gets no processor, has a minute more. |
| The attempt is cancelled | It is interrupted, and the worker stays. If it hasn't stopped in 2 s, the worker is killed once its other tasks are done. |
| The JVM can't start, or the disk fails | The PC is blamed, and others are tried. |

## Finer rules and figures

[The manual](../docs/workers.md) has the common case. Figures that name no release may be from one before 0.4.0.

A peer runs no user code itself. It starts worker JVMs at low priority, which end with it, however it went. On an enrolled Linux PC they are [confined](../docs/security.md#confined-jobs).

### Isolation

A Java task sees what a new process would: nothing that one task does reaches another. It finds the JDK,
the API and its own jars; its shipped files in an otherwise empty working folder; an empty standard input;
the locale `en-US` and the time zone UTC. What it prints goes to its log.

Tasks share only what their code can't reach, which is read from its bytecode:

| The job's code, with its libraries | Each task gets | It costs |
|---|---|---|
| Only computes, and its static fields are constants: numbers, strings, dates, columns, patterns, enums, `List.of` | A new instance of the job | Nothing |
| Has other static fields | New classes too, unless those fields are arrays of constants that the last task left unchanged | Compiling the job's code in each task |
| Uses files, resources, threads or reflection on fields and constructors | A worker to itself too, which is cleared for the next task | A warm worker for each slot |
| Starts programs, loads native code, calls methods by reflection, changes the JDK's settings, leaves a thread running, or uses another part of the JDK, such as JDBC | A worker that ends with it, together with its threads and programs | Starting a JVM and compiling the engine in each task |

A worker serves one user. On a confined PC it serves one job, if that has scripts or is of the last two kinds. One user's [Python functions](../docs/python.md#functions) share a worker, in which each task is a fork of a warm interpreter.
A worker stays for two idle minutes, and costs about three CPU seconds to start.
If a virus scanner or a task changes a shipped file, it is restored, and the tasks that were using it run again.
A task may change its own copy of a small file or folder. Nothing tells that from a scanner's work, so the task runs once more,
and a change that repeats is accepted for the rest of the job on that PC.

A task that throws, exits, crashes, fills its memory or is silent for `--task-timeout` [is retried](../docs/scheduling.md#when-tasks-fail). Tasks that shared its worker are not blamed, and time asleep doesn't count.

### Memory

A worker's heap may hold `--memory` for each task that it has run at once, plus 22 MB of output and a
nursery of up to 67 MB for each slot. Half of `--memory` is for sorting. A Streaming script with its children, or a Java task's
programs and native memory, may hold `--memory` besides. Both caps are checked several times a second, so a brief peak can pass.

On Linux that includes swapped and shared pages, memfds, System V segments, files that the task makes in `/dev/shm` or another tmpfs,
and detached processes. What can't be laid on one script counts against the sum of the caps in its worker.
What is left in `/dev/shm`, segments and processes are removed as soon as the worker has no task. So keep no cache there.

Tasks wait until their caps fit in the PC's [memory allowance](../docs/owners.md#allowances).

### Limits

- A worker guards against accidents, and [is no sandbox](../docs/security.md#what-is-not-protected).
- Where a job has no [`/dev/shm` of its own](../docs/security.md#confined-jobs), a file outside its folders is known to be the task's only if a check finds it open,
  and a segment only if a check finds its maker running. There they also outlast a worker that is killed.
- A shared anonymous map counts only for the pages that a living process has touched.
- Outside Linux a process that a task abandons is not found. On Windows it ends with the worker, and
  a worker has the peer's priority. Other systems cap only the heap. Nothing has been run on macOS.

### Speed of the engine alone

A warm worker takes 1.9 to 3.0 CPU seconds for each GB of the risk job's maps, and 1.9 to 2.5 for its reduces. A fresh JVM takes 5.1 to 6.6 and 3.4 to 3.8.
These are three runs on a loaded AMD EPYC virtual machine, with no network or syncing. To repeat them, run `org.deskfarm.examples.EngineBenchmark` on the test class path of `examples`,
with a worker's JVM options: `prepare FOLDER RiskJob 8 24`, then `time FOLDER 12 5`.
