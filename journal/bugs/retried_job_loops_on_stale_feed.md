# A retried job never ended if a PC slept through its failure

**Found by** a model, as tester of jobs.

**How it showed.** The PC ran the same reduce 598 times in 75 s, and none counted.

**Cause.** A feed of map outputs was named after the leader. A retry began a new feed under the same name, and the sleeper kept its old cursor, so it never heard of the first runs.

**Fix.** The name also has the job's lease, which a retry renews.

**Test.** `StuckJobsTest.aRetriedJobEndsThoughAPcSleptThroughItsFailure`.

**Cost.** None.

**On the way.** A random name would have done too, but would have dealt every simulated seed new dice.
