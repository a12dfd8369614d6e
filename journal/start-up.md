# Starting JVMs quickly

## The problem

Every command, every returning peer and every worker is a new JVM, and a small job should take under
3 s from start to finish. With no cache, `deskfarm ls` took about 2 s.

## What was tried

JDK 25's ahead-of-time cache, trained by one process that runs three peers, some commands and a
worker's tasks. `ls` against a local cluster, median of five interleaved runs, on a 32-core VM at a
load average near 40. The order is more reliable than the figures.

| Class path | Cache | Seconds | CPU seconds |
|---|---|---|---|
| About 40 jars | None | 1.96 | 3.30 |
| About 40 jars | Classes linked ahead | 1.49 | 2.85 |
| About 40 jars | Classes loaded on demand | 1.65 | 2.73 |
| One jar | Classes linked ahead (chosen) | 1.17 | 2.12 |
| One jar | Classes loaded on demand | 1.48 | 2.45 |
| One jar | On demand, first-tier compiler only | 1.35 | 1.63 |

The wrong guess was that the cache alone would do it. A log of class loading showed two surprises:

- BouncyCastle's jars are signed, so their classes can't be cached. Linking the one class that names
  them opened those jars at every start, and checked their signatures: about 0.3 s. One merged,
  unsigned jar removes that, and the 50 ms that opening all the jars took at the first service look-up.
- picocli's 170 classes are never served from the cache, and still load from the jar. They are the
  largest part that is left, with setting up TLS.

The first-tier compiler alone saves CPU, but `put` and `get` run in the same JVM and need the second.
Turning off the replay of recorded profiles saved about 0.25 CPU-s in a trial of the transport alone,
and made no clear difference to `ls`, so it stays on.

## Memory

By default the JVM maps the cache at a random address and patches it, which took 90 ms and gave each
process its own copy of the pages. With `ArchiveRelocationMode=0` and the one jar, an idle peer in a
cluster of 12 went from 96 to 99 MB (PSS) to 66 MB. The price is that class metadata lies at a known
address. Such a peer used 0.6% of a core two minutes after its start, and 0.4% a little later.

Installed peers and workers have since been given [caches of their own](starts-in-a-storm.md).

## The price

A build from a fresh clone took 57 s on two cores, 21 s of it for the cache. Checking that the build is
current takes 13 ms.

## In detail

### The launcher

`./deskfarm` uses `JAVA_HOME` if that is a JDK 25 or later, and otherwise looks in the usual places.
When a file under `src/main` or a POM has changed, it builds with Maven and then rehearses a small job
to make the JVM's start-up cache; on two cores the two take about a minute. Commands started meanwhile
wait. Each build is copied to a new folder under `target/apps/`, so running peers keep the code that
they started with. Folders that no process uses are removed by a later build.
