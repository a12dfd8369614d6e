# A deadline slid while its submit waited

**Found by** a model, as tester of unattended nights.

**How it showed.** With the seats asleep for 40 s, `--deadline` as a time of day moved by 40 s, and a late job said `late: false`.

**Cause.** The client sent a duration, which was counted from the submit's record.

**Fix.** The client also sends the moment, and the leader works the duration out when it decides. If the two differ by 12 hours the PC's date is taken to be wrong, and the duration stands.

**Test.** `JobsTest.aTimeOfDayStaysTheDeadlineHoweverLongTheSubmitWaited`, and `SoundJobsIT`.

**Cost.** A time of day is now met or missed by the office's clock, not the submitter's.

**On the way.** Taking off the time passed at each sending was proposed. It would miss a request that waits in a sleeping leader's socket, which is the case that was found.
