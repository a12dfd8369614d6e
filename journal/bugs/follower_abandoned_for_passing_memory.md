# A waiting job was given up for memory that others had

**Found by** a model, reading the code.

**How it showed.** In a test with one seat, a job under `--after` failed when its turn came, because running jobs had the coordinator's memory just then.

**Cause.** `Chains` took every refusal of a start as final, even one that said to try again in a few minutes.

**Fix.** A start that is refused for memory is tried again every 10 s, if jobs are running or the log is being shortened. The job's stall gives the refusal. Other changes don't wait for it.

**Test.** `LargeJobsTest.aFollowerWaitsForMemoryThatRunningJobsHave`.

**Cost.** Such a job reads its other inputs as they are when it starts. One that can never fit fails only once no job is running.
