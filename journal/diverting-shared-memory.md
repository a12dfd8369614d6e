# Diverting /dev/shm without disturbing a script

Where an account may make no namespaces, `/dev/shm` is closed to jobs, and the C library's calls for it are sent to a folder of the worker's.
A filter can't read paths, so it stops every unlink and many opens. With seccomp's notifications, a caught signal fails a call that is waiting to be received.
That failed sound scripts' [unlinks](bugs/seccomp_interrupts_unlink.md) and [opens](bugs/seccomp_interrupts_open.md).

| Way | Verdict |
|---|---|
| Stop only opens with `O_NOFOLLOW` | By `strace`, glibc 2.36 makes a semaphore with just the flags of `mkstemp`. Unlinks have no flags |
| Have the kernel hold signals back | It does so only once the call has been received |
| Force `SA_RESTART` on handlers | An `alarm` would no longer end a read |
| A preloaded library | The least disturbing, but a native build, and lost under `env -i` |
| Leave `/dev/shm` open | Jobs would reach each other's memory |
| **Stop for a tracer** | No signal can fail that stop. Chosen |

The tracer writes the new path below the thread's stack, lets the thread make the call itself, and puts the registers back.
It is a helper JVM, since no process can trace its own threads. The second kind of worker, and the restart of a job's first tasks in it, are gone.

## The trap

Linux wakes a traced process even for a SIGCHLD that it ignores. So the plain design would have swapped a loud failure for a silent loss: with the repair turned off,
a `write` of 1,000,000 bytes returns 65,536 when a child ends, and `epoll_wait` fails. A program that doesn't look at the count loses the rest.
The tracer therefore has such a call carry on, and adds up the counts (`theEndOfAChildCutsNoCallShort`).

- That missed `writev`, and writes in other threads. So writes are now [carried on as they end](bugs/tracer_cuts_threaded_write_short.md). A PC's sleep [cuts them short too](disturbed-tasks.md).
- AArch64 has overwritten a call's first argument by then, as far as we know. So it no longer diverts. That had never been run.
- Yama was not tried: the test machine has none. The worker names its tracer with `PR_SET_PTRACER`.

## What it costs

Seconds for a job on one confined slot with no namespaces, in three alternate runs. PCs with namespaces pay only in an incremental job's hermetic checks.

| Mapper | 0.3.0 | Traced |
|---|---|---|
| `cat` | 0.64, 0.83, 0.63 | 0.99, 0.90, 0.91 |
| `cat`, over 300 files | 4.56, 4.14, 4.66 | 5.18, 4.53, 4.84 |
| Bash starts 2,000 programs | 2.84, 2.88, 2.73 | 4.22, 3.29, 3.27 |
| Perl makes and unlinks 20,000 files | 3.17, 3.25, 2.78 | 4.53, 3.75, 4.19 |
| A Python pool | 1.84, 1.79, 1.79 | 1.15, 0.84, 0.92 |

The right column also has [the new count of memory](task-memory.md), which was not timed by itself.
