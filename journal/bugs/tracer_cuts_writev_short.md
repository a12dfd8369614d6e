# Tracing cut a writev short

**Found by** a model, as tester of scripts.

**How it showed.** On a confined PC with no namespaces, a child's end cost a mapper most of one `os.writev`.

**Cause.** The tracer carried on only `write`.

**Fix.** The same as [for threads](tracer_cuts_threaded_write_short.md). The rest is written a piece at a time, so the program's own list of pieces is never changed.

**Test.** `DivertedSharedMemoryTest.norAnyKindOfWriteInAnyThread`.

**Cost.** As there.
