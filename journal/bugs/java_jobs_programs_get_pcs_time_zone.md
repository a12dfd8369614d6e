# A Java task's programs got their PC's time zone

**Found by** a model, as tester of scripts.

**How it showed.** `date`, started from a Java map, put equal times on different days.

**Cause.** The worker had UTC as a property of its JVM, which no child inherits.

**Fix.** Workers, scripts and Python get one `StandardEnvironment`.

**Test.** `DisturbancesTest.aJavaTasksProgramsInheritWhatScriptsGet`.

**Cost.** None.
