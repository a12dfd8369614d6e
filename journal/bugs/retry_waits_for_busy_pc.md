# A retry waited for a busy PC beside idle ones

**How it showed.** On three PCs, one ran another job's task of 100 s. A map that had failed once on each of the others got its third try after 82 to 97 s.

**Cause.** `TaskCosts.cheapest` waited for the PC with the fewest failures, however busy it was.

**Fix.** A PC that another job occupies, or that is suspected, is waited for 1.2 s, and three times as long after each further failure. A fixed limit would let two faulty idle PCs use up a job's failures in seconds.
A PC that is busy with the same job is still waited for, since its next free slot goes to the retry.

**Test.** `StuckJobsTest.aRetryDoesNotWaitLongForAPcThatAnotherJobOccupies` failed in 5 seeds of 5 without it.

**Cost.** A task whose own code fails on every PC but the occupied one now fails its job after about 15 s. `job retry` carries that on.
