# One full disk threw away failed jobs' work

**Found by** a model, as checker of recorded histories.

**How it showed.** One disk was full for 4 s while other PCs were cut off. A job that failed 10 s later could not be retried: its work had been given up to make room.

**Cause.** Any refused write with one full disk present marked the office as out of room for a minute. The same mark aborted silent puts.

**Fix.** A refusal counts for that only if the office's other PCs, absent ones included, couldn't make up three either. Evicting parity still follows any refusal.

**Test.** `StuckJobsTest.oneFullDiskDoesNotCostAFailedJobItsWork`

**Cost.** Writes may wait for an absent PC where giving up a failed job would have made room. Work is still given up once most present disks are 88% full.
