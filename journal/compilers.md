# Which processes get the optimising compiler

## Peers

Local peers ran with the quick compiler alone ([why](first-jobs.md#peers)), and installed ones with both, so
the benchmarks timed something that nobody installs. The guess had been that an installed peer lives long
enough to repay the optimiser.

Two clusters of three peers ran side by side, on a loaded machine. Peers' CPU-seconds a GB, in eight risk
jobs of 2 GB; each peer's share is that of the 8 GB job on twelve:

| Job | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Quick compiler alone | 3.1 | 2.5 | 2.6 | 2.7 | 2.5 | 2.4 | 2.2 | 2.4 |
| Both | 4.4 | 3.3 | 2.9 | 3.6 | 2.9 | 2.8 | 2.4 | 2.5 |

The optimiser had not drawn level after eight jobs, and a desktop's peer starts afresh each time its owner
leaves. So installed peers now use the quick compiler too (`581b240`). The leader of 4,000 PCs, whose work is
all in Java, [pays for that](crowds.md#the-compiler): about a quarter of a core when it is busy.

## Commands

A profile of `deskfarm run` on a tiny input showed the two compilers taking 870 of its 1,700 ms of CPU.
Medians of five runs in turn, at a load near 300:

| Options | Seconds | CPU seconds |
|---|---|---|
| Default | 0.87 | 1.80 |
| Quick compiler alone | 0.74 | 1.22 |
| That, with thresholds ten times as high (chosen) | 0.70 | 0.86 |
| That, with no verifying, a fixed nursery and huge pages | 0.66 | 0.94 |
| Interpreter alone | 2.64 | 3.25 |

Commands that work through data keep both compilers, since they pack and spell [tables](tables.md) in Java.

The CPU halved, but with cores to spare the wait hardly changed. On a quiet machine a warm job's command took
0.52 s more than submit to commit, against 0.57 before (medians of nine). The compilers had been running beside
the path that matters: starting the JVM, loading TLS, and the handshake. Only a resident client would remove that.

## Workers

A log of compilations showed a first job compiling what [the warm-up](cold-tasks.md) had never run: numbers of
over eight digits in output, and the packing of output into tables. The warm-up now has both, and a `Serial`.
Its gain was not measured apart. On a quiet machine, a first job of 6 GB cost workers 1.7 CPU-seconds a GB more
than a warm one, where it had cost 2.4 more. On the loaded machine the compilers' own threads were about half of
the difference. They compile the job's code, once for each slot's class loader, and what runs once a frame or a task.
