# Ignoring the exit status excused a killed mapper

**Found by** a model, as tester of the Java API and Streaming. Under `stream.non.zero.exit.is.failure=false`, a mapper
that was killed once committed 10 of 100,000 records.

**Cause.** The setting also turned off the check for unread input, and excused every status.

**Fix.** The two settings are independent. Death by a signal (other than a broken pipe), 126 and 127 always fail.

**Test.** `BrokenScriptsTest.allowingABadExitExcusesNeitherUnreadInputNorAScriptThatWasKilledOrMissing`. It failed on
the old code.

**Cost.** A script that stops early, such as `grep -m1`, now needs both settings.
