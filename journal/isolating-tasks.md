# Keeping Java tasks apart

## Problem

A job's tasks were threads of one worker, with a class loader for each slot that was kept from task to task.
Small jobs showed wrong answers with exit status 0. A static map turned a total of 1,600 into 4,900. Half of 24
tasks read another's scratch file. Closing one task's loader closed the jar that its neighbour was reading.
JDBC drivers and native libraries failed in the second task, programs outlived a cancel, and a program that
read standard input took the peer's orders. All have one cause: a task shared a process that its author
took to be its own.

Any changed parameter also started a cold worker, since a static field might have held the old one.

## Options

| | Design | What it leaves shared |
|---|---|---|
| A | A new class loader for each task, in one worker | The working folder, threads, programs, native libraries and the JDK's settings |
| B | A worker for each slot and a new loader for each task; the worker is kept only if the task left nothing | Nothing |
| C | A new process for each task | Nothing |
| D | The cheapest of these that the job's code can't tell from C | Nothing |

D contains the others (`20a7ffa`), so one build measured all four: the risk job with one unused line added,
which is a static field for A, a `File` for B and `System.setProperty` for C. Three peers of two slots on six
cores ran 1.5 GB as 66 maps, and then jobs of 300 maps that emit one record each. Figures are the CPU seconds
of peers and workers, in three rounds taken in turn, on a machine with a load of 45 to 90. C ran once, with 60
short tasks. Every run's output had the same size.

| | Risk job, cold | Third run | A short task, ms, in the second job |
|---|---|---|---|
| D, where it shares everything | 36.4, 36.8, 35.5 | 20.1, 19.8, 19.2 | 27, 33, 27 |
| A | 44.8, 47.0, 44.1 | 26.1, 26.8, 25.7 | 28, 29, 26 |
| B | 55.6, 49.5, 49.5 | 28.6, 26.1, 28.1 | 42, 33, 31 |
| C | 249 | 225 | 1,530 |
| The release | 27.8, 31.2, 29.5 | 14.2, 13.7, 13.3 | 25, 27, 25 |

The release's row is not the same engine without isolation: the build measured also has the checks against
flipped bits and the rebuilt shuffle. In a profile of its warm risk job, nothing that isolation added (the
tracking of set fields, and a thread for each task) reached 1% of the workers' time.

So A costs the risk job a third, about 0.1 s for each task, and still isn't right. B costs 40%, and C
eleven times as much. Loading classes is nearly free; what costs is compiling them again, which a short
task never does.

## Why D

The risk job and most others only compute, and nobody can tell whether such code shares a process. That
can be proved from bytecode. Without reflection, a task runs only classes that its job's class names,
directly or not, and a class's constant pool lists all that it uses of the JDK. A table gives each member
of the JDK a reach, and **what is not in the table reaches the whole process**, so a gap costs time and
not an answer. The command works this out at submit, and the program carries two flags.

A job that reaches further gets a worker to itself, and there the classes that it really loaded decide
whether the worker is kept. Judging a whole jar would have sent every user of Guava to a new process, for
classes that are never loaded. The JDK members that Gson, Jackson, Guava, Joda-Time, SLF4J, Kotlin and
several of Apache Commons name were read, and the harmless ones entered in the table. Reflection can reach
the JDK unseen, so threads, properties, locale, time zone and standard streams are also compared before and after.

The flags come from the user's own command, and a worker has one user. A false flag harms only its author.

With no state to leak, a worker serves any job and parameter, and a stateless job's classes are compiled
once, not once for each slot.

Paying for A on every static array, and for B on every shipped file, was still too much. So a loader is now kept
(`0ac24e9`) if each class that it loaded has only constants, or arrays of them that still equal those of a loader
which no task has changed. The table above is from before that.

## The link to the peer

Moving the pipes to other descriptors needs different native calls on each system, and TCP on the loopback
would pass through the benchmarks' caps. A Unix-domain socket works on Windows too. Its path may have only
about 100 bytes, so it lies in the system's temporary folder, and a secret on standard input shows who connected.

## Mistakes in a job

| Mistake | Chosen | Why not the other way |
|---|---|---|
| Emitting from threads | They take turns, from a record's first field to `emit` | Only jobs that can start a thread pay for the lock |
| Not waiting for a thread | The task waits 2 s for threads that are neither daemons nor idle in a pool, and then fails | Their records were lost in silence. Waiting without end, as a JVM does, would hang on a forgotten loop |
| A daemon, virtual thread or timer that writes late | A failure, if a collection shows that the task's output can still be reached | Failing on any such thread would refuse every library with a cleaner. Stacks don't show a timer's pending work, or any virtual thread |
| A kept `Text` | It is a copy | A check for staleness needs an object for each text too, and then fails the job. The copy is 3% of a grep |
| A skipped row's fields | A failure, if a later record would take one | Clearing them would silently break a job that builds a record over two lines |
| A second pass over a group | A failure | Rewinding would silently break a job that reads three records and then the rest. That job now has to ask `ended()` |
| A line break in a text | A failure | An escape changes data that the next job would not change back |

## Counters

The limit of 1,000 was for each task, so 1,500 tasks gave the leader 900,000 names. It is now for the job, and
the leader checks it before logging. Each winner keeps its counters, to take them out again if it is ousted;
a name is logged once, and later results carry its hash.

## Wrong guesses

- Refusing every `Text` with a line break broke our own generator of claims, which composes its quoted notes.
  Only a record's values are refused now.
- When a task's program broke the memory cap, the worker killed the program and then itself. In between, the
  task saw status 137, emitted that, and committed. A worker now sends no result once it has begun to end.

## What can still be noticed

- Tasks in one worker share its heap, so one may pass its cap while another is below its own.
- Reflection on a registry of the JDK that is not compared, such as its security providers.
- A field that is left set within one call of `map` or `generate` goes into the next record.
