# A job with no threads was failed for the engine's

**Found by** a model, as tester of clients and connectors.

**How it showed.** A Java job that read a shipped file, and kept its `Emitter` in a static field, always failed for a thread that "could still write". 0.2.0 committed it over CSV, and failed it over Parquet.

**Cause.** Any thread that [waited for a program](late_process_callback_loses_records.md) counted as the job's, and every worker now has one for its `Undertaker`. Any sign of virtual threads counted too, and the Parquet library starts some.

**Fix.** A thread that waits for a program from before the task is passed over. Virtual threads count only if the classes that the job has loaded can start one, as their bytecode shows, and one is still alive.
We had thought that they can't be listed. `HotSpotDiagnosticMXBean.dumpThreads` lists them, and the library's have ended by then.

**Test.** `IsolationTest.aJobIsNotBlamedForTheEnginesThreads`, in a real worker, `norIsOneThatUsesReflection` and `soDoesAVirtualThread`. At first the job in these tests read no column, so the Parquet library started no thread and that case proved nothing.

**Cost.** A worker always ends after a task whose code can start a virtual thread. If its `Emitter` is also still in reach at its end, its threads are dumped.
