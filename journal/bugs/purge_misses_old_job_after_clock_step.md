# A clock that stepped back kept an old job's messages through a purge

**Found by** a model, reading the code.

**How it showed.** In a test, a job of 0.3.0 ended at an earlier date than its input was made. Its messages outlived the input's purge.

**Cause.** Such a job has no marks of what it read, so [dates decided](describe_ends_old_jobs_retries.md).

**Fix.** A file from before 0.4.0 counts as older than any job. Only later files go by their dates.

**Test.** `PurgedInputTest.evenIfTheClockSteppedBackBetweenThePutAndTheJob`

**Cost.** Purging any file of that age erases the messages of all ended jobs of that age. One that can be retried knows its files, and keeps its work.

**On the way.** The first test cancelled the job and then expected the purge's reason for its lost retry. That was the test's mistake.
