# A script that logged each record was eight times slower

**Found by** a model, as tester of [the change that caused it](../disturbed-tasks.md).

**How it showed.** Two million lines on standard error took 24 s, where 0.4.0 took 3 s.

**Cause.** Two patterns with many alternatives were tried at each letter of each line, while the script waited on the pipe.

**Fix.** `Phrases` finds all fixed words in one pass, by a hash of four letters. A pattern runs only on a line that has its words. The job then took 8.5 s, on cores that were shared with other tests.

**Test.** None for the time. `DisturbancesTest.whatMayBeThePcsFaultIsDoubted` holds the wordings.
