# A token kept a quarantined PC's answer

**Found by** a model, as tester of jobs.

**How it showed.** The manual says to run a quarantined PC's outputs again. With `--token` the same command ran nothing, and left the wrong total.

**Cause.** A token joined any committed job whose output was untouched and whole.

**Fix.** A quarantine marks the jobs that it lists, and those too old for it to know (a later tester's lead). A token treats such a job as one that has lost data: it runs afresh under `--replace`, and is otherwise refused with the reason. This holds from feature level 2.

**Test.** `BadMemoryTest.aTokenDoesNotJoinTheWorkOfAPcThatWasPutInQuarantine`, and `QuarantineTest.aJobThatIsTooOldToBeRememberedMayBeThePeersWork`.

**Cost.** After a quarantine, a token that is over 500 jobs old runs its job again.

**On the way.** Looking at the quarantine's list would have been less code, but `peer clear` empties that, and a mended PC doesn't mend its old answers.
