# A killed put made its user's jobs fail

**Found by** a model, as tester of the record of clients' requests.

**How it showed.** Its chunks counted for a day, no command freed them, and a job that fitted was ended.

**Cause.** Silent puts gave way only to other puts.

**Fix.** `QuotaKeeper` makes room in one way for puts, submits and running jobs. See [the design](../quota-leftovers.md).

**Test.** `QuotaKeeperTest.everyRefusalIsDeservedAndNothingGivesWayNeedlessly`.

**Cost.** A put that is silent for 30 s may now be given up for a job, if that is enough.
