# Tracing cut a threaded script's write short

**Found by** a model, as tester of scripts.

**How it showed.** On a confined PC with no namespaces, a `python3 -u` mapper with a `multiprocessing.Pool` lost lines.

**Cause.** Linux wakes a traced thread for an ignored SIGCHLD. The tracer repaired the write of the thread that took the signal, which needn't be the one that was woken.

**Fix.** The tracer now stops each `write` and `send` of over 4,096 bytes, and each `writev` and `sendmsg`, as it ends. If it is short, the thread is put back to write the rest, unless a handler is about to run (`TracedWrite`).

**Test.** `DivertedSharedMemoryTest.norAnyKindOfWriteInAnyThread`, and `aHandlerOrAFullPipeThatDoesNotWaitStillEndsAWrite`.

**Cost.** Two stops for each such write, on those PCs. A job that pipes 200 MB took 1.4, 1.5 and 1.2 s, against 1.2, 1.2 and 1.1 s in 0.4.0; `cat` alone differed as much, on a loaded machine.

**Not chosen.** Deleting the tracer was preferred. But Landlock can't keep `/dev/shm` private, a preloaded library needs a native build, and a refusal would end Python's pools on Ubuntu 24.04. The hermetic check needs a tracer anyway.

**Left.** In a thread that doesn't take the signal, `epoll_wait` can still fail with EINTR. `sendfile`, `splice` and `MSG_WAITALL` are not carried on.
