# `grep` dropped the lines that weren't UTF-8

**Found by** a model, as tester of clients and connectors.

**How it showed.** `--mapper "grep motor"` over a file in windows-1252 committed 500 of 1,000 matching lines.

**Cause.** In the locale that every script gets, GNU grep holds such lines back, says "binary file matches" on standard error, and exits with 0. Nobody reads the log of a task that succeeds.

**Fix.** That notice fails the attempt, with a message that names `--encoding` and `grep -a`. The locale `C` was rejected, since it would change what every other script makes of UTF-8.

**Test.** `ScriptRunTest.aGrepThatHoldsLinesBackFailsTheAttempt`.

**Cost.** A script that means to drop those lines must send the notice elsewhere. One that throws its standard error away isn't helped.
