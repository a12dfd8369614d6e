# What a failed job had shipped filled a quota

**Found by** a model, as tester of the fixes to rights.

**How it showed.** A job that shipped 6 MB failed, and the mended one was refused under a quota of 10 MB.

**Cause.** The code wasn't [idle](idle_job_code_fills_quota.md) while the failed job held it, and wasn't counted as that job's work, so giving both up seemed to free too little.

**Fix.** Code that only failed jobs hold gives way last, and ends their retries.

**Test.** `QuotasIT.soDoesOneThatFailedJobsShipped`

**Cost.** None.
