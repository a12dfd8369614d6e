# Where a short command's second went

## The problem

A small job should take under 3 s from command start to finish, and `ls` well under 1 s. With the
start-up cache of [start-up.md](start-up.md) in place, `ls` still took 1.1 to 1.3 s.

A log of class initialisation showed four stretches of about equal length, one after the other: the
JVM's own start, picocli, setting up TLS, and the handshake. The last class loaded at 0.89 s, which
left a gap that no code of ours explained.

## What was tried

`ls` against six local peers, in interleaved runs on a 32-core VM at a load average near 30. Compare
rows within a table only.

| Change (median of 7) | Seconds |
|---|---|
| None | 1.28 |
| No bytecode verification | 1.31 |
| First-tier compiler only | 1.33 |

The wrong guess was that verifying picocli's uncached classes was the cost. Neither flag was kept.

| Change (median of 9) | Seconds |
|---|---|
| None | 1.08 |
| Stop the I/O threads before exit | 0.87 |
| That, and connect while parsing (chosen) | 0.67 |

- The gap was at exit. HotSpot waits up to 300 ms for threads that are in native code, and Netty's
  sit in `epoll_wait`.
- Parsing and connecting need nothing from each other but the profile's name, which a glance at the
  arguments gives. If the parser then finds another, the early connection is dropped.

Only the named command is shown to picocli. That was so from the start and was not measured apart.

Only one thread then mattered: it read the profile, loaded the TLS library and shook hands, in turn. The
handshake stood still for 66 ms while the JDK built its tables for elliptic curves. Five peers, at a
load average near 60:

| Change (median of 9) | Seconds | CPU seconds |
|---|---|---|
| None | 1.14 | 1.76 |
| No compiling ahead from the cache's profiles | 1.06 | 1.51 |
| That, and build the tables while the library loads (chosen) | 0.91 | 1.69 |

Raising the optimising compiler's thresholds made no difference to `ls`.

Before those last two changes, the risk job on 1 MB took 2.09 s from command start to finish on a cold cluster, and 1.53 and
1.40 s after that, at a load average of 30 to 50.
