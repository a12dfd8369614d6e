# A job of a million maps slowed the coordinator for everyone

**Found by** a model, as tester of jobs.

**How it showed.** `ls` took 7 s beside it, and 1.3 s beside a job of 10,000.

**Cause.** For every task dealt, the leader filtered, copied and ranked the peer's whole list of splits.

**Fix.** It takes the first 8,000 that are pending. The list is sorted best first.

**Test.** `ManyJobsTest.dealingAMapCostsNoMoreInAHugeJob`

**Cost.** A peer that holds more than 8,000 pending splits chooses among fewer.
