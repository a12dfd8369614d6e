# Tasks wrote scratch files into a shared shipped folder

**Found by** a model, as tester of the Java API and Streaming. A mapper that kept its rows beside itself committed 2 2 2
4 4 4 6 6 6 for the records 0 to 8.

**Cause.** Only an archive's files were read-only, not its folders, and additions were looked for only before a task.

**Fix.** The folders are read-only. Modes bind neither root nor Windows, so each folder also gets a fixed time, and a
task's result counts only if no folder has a new entry or another time. That also shows a file that was removed again.

**Test.** `WorkersTest.aResultDoesNotCountIfAFileWasMadeInASharedFolderHoweverBriefly`. It failed on the old code.

**Cost.** Python can't keep compiled modules there, and is told not to try. A tar's files now keep their times, so that
compiled modules in it stay valid. After a crash, deleting a peer's folder by hand may need `chmod -R u+w`.

A tree of links for each process would let such a script work. We didn't build it: a Python environment has tens of
thousands of files, and a script that resolves its own path lands in the shared folder again.
