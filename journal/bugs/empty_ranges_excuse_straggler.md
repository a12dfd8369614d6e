# A crawling reduce got no backup, since the others were empty

**Found by** seed 9481, once a change to the scheduler had given it a new run. All keys fell in one range, whose reduce went to a PC that takes 50 times as long. Three PCs idled for 270 s.

**Cause.** A fresh attempt's time is the finished tasks' time, scaled by bytes. Two empty ranges had taken 6.5 s for no bytes, so a fresh attempt was expected to need 105 days.
The first suspect, the scheduler's change itself, was wrong.

**Fix.** A task with over twice the bytes of all finished ones is also judged as if none had finished. So it gets a backup if the job runs on its PC alone, and it is under half done after 30 s.

**Test.** `SpeculatorTest.emptyRangesDoNotExcuseTheFullOneForEver`.

**Cost.** A truly huge last range on a sound PC now gets one needless backup.
