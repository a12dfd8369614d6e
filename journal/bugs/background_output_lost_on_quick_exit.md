# A background child's output was lost if its script exited at once

**Found by** a model, as tester of the Java API and Streaming. 120 mappers each had a child write one line, and 31 lines
were committed.

**Cause.** The JDK drains and closes a process's pipes when it exits. Our guard held back the input until a reader had
the pipe's lock, which doesn't stop a script that reads nothing.

**Fix.** On Linux, standard output and error are pipes of our own (`LinuxOutputPipe`), which end only with their last
writer.

**Test.** `ScriptRunTest.whatAChildWritesIsKeptEvenIfTheScriptExitedBeforeAnyoneRead`. It failed on the old code.

**Cost.** None known. macOS still has only the old guard.
