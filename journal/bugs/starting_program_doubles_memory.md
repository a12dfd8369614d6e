# Starting a program counted a task's memory twice

**Found** while looking for the one failed attempt that `PolicyIT` had once counted under load. 25 repeats and 100 cancels at random moments showed nothing.

**Cause.** Between `vfork` and `exec` a child runs in its parent's memory, and Linux shows all of it for both. A script with over half its cap in use was ended if a look fell there.
A worker's own children showed the whole JVM. That test's cap is 100 MB, and a starved child can stay there for long; that this was its failure is not proven.

**Fix.** A process that `kcmp` says has its parent's memory counts for nothing. It is asked only when the cheap sum is over the cap.

**Test.** `TaskMemoryTest.aProgramThatIsBeingStartedDoesNotCountItsParentsMemoryAgain`
