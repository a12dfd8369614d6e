# A failed job's work ended the mended job

**Found by** a model, as tester of rights and quotas.

**How it showed.** The second job fitted the quota by itself, and was ended at every try.

**Cause.** The user's largest job went first, whether it had failed or was running.

**Fix.** Failed jobs' work gives way first, if that is enough. See [the design](../quota-leftovers.md).

**Test.** `QuotasIT.aFailedJobsWorkGivesWayToTheMendedJob`.

**Cost.** That failed job can't be retried. A put can take its room too.
