# A large restore's own log wasn't weighed

**Found by** a model, as tester, by reading. A fixer showed that a part is accepted with a log that leaves no room. No heap was filled.

**Cause.** Memory was checked once, at the start. The backup's catalogue then goes through the log, which counts twice until it is shortened.

**Fix.** Each part is weighed with all that is still to come, and the command waits while the seats shorten their logs.

**Test.** `LargePutsTest.aRestoreWaitsWhileItsOwnPartsFillTheLog`. The command's wait has no test.

**Cost.** Near the limit a restore may wait some minutes.
