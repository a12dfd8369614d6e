# A restarted seat trusted records whose sync had failed

**Found by** a model, as tester of the code's assumptions about its surroundings. A thin disk filled, the peers were restarted, and after the next reboot all three logs had a hole.

**Cause.** Linux keeps such pages in its cache, marked clean. The new process read them there, and its sync wrote nothing.

**Fix.** `LogFile.mend` writes everything beyond the header's synced length again, for logs and keepers' copies.

**Test.** `SeatFilesTest.recordsThatWereFoundOnlyInTheCacheAreWrittenAgain`.

**Cost.** One small write at each start.
