# A broken job that fitted one PC never failed

**Found by** a model, as tester of scheduling.

**How it showed.** One PC of three had the memory for a job whose mapper always failed. After a minute and 42 attempts the job was still running.

**Cause.** One PC's failures count for half unless it is the only worker. [Keeping jobs to the PCs that they fit](small_pcs_fail_job_that_fits.md) left that test counting all PCs.

**Fix.** It counts the PCs that the job fits.

**Test.** `MemoryAllowancesTest.aBrokenJobThatFitsOnePcFails`.

**Cost.** None.
