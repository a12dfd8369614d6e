# A task that wrote or read slowly was failed as silent

**Found by** a model, as tester of the Java API and Streaming. A Java task that wrote a line twice a second, and a
script that read one, both failed at a time-out of 3 s.

**Cause.** Only whole buffers were signs of life.

**Fix.** Each line that is ended is one, and so is any change in what a script's pipe holds.

**Test.** `SharedOutputTest.eachLineIsASignOfLife` and `ScriptRunTest.eachLineThatAScriptTakesFromItsPipeIsASignOfLife`,
which failed on the old code, and `SoundJobsIT`.

**Cost.** One store for each line of output. Not timed. What a script does with its own buffer still can't be seen.
