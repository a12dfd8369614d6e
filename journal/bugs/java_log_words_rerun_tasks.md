# Ordinary words in a log made tasks run on every PC

**Found by** a model, as tester of the fix before.

**How it showed.** A script, or a Java job that starts no program, logged "Bad address in claim N". 15 tasks took 39 attempts. A script with two million lines of log also took 28 s instead of 3.

**Cause.** The system's texts were looked for anywhere in a line, one by one, and in the whole log of any Java task with a worker of its own.

**Fix.** A text that only begins a sentence doesn't count. Of a Java task that started no program, the log isn't searched.

**Test.** `DisturbancesTest.aScriptsOwnComplaintsAreNot`; the Java half was checked only by the tester's script.

**Cost.** A note that ends in such a text still costs reruns, and so does status 123 from `xargs grep`. The two million lines still take 24 s, probably in the pattern for missing programs; that is only slow.
