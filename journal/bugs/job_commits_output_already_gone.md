# A job committed a part whose holders were all gone

**Found by** a model, as tester of the suspected bugs.

**How it showed.** Three PCs were wiped 30 s before the last reduce ended. The job committed, and 20,000 records could never be read.

**Cause.** Whichever record made a job ready also committed it, going by the log's count of copies. That count includes absent holders for three days.

**Fix.** From feature level 2 only a `commit` record commits a job that has parts. The leader logs it once every part can be read from the PCs present, and has any other part made again.

**Test.** `LostOutputsTest.aPartWhoseHoldersHaveAllGoneIsMadeAgainBeforeTheCommit`: all five seeds fail without the fix.

**Cost.** One more entry in the log, so one more commit's time, at the end of each job. A job whose parts' holders go home now runs those reduces again, and the maps that they need. During a rollout, at level 1, the old rule holds.

**On the way.** Jobs without parts still commit with the record that makes them ready; three admission tests showed that empty jobs rely on it. Kept state's runs are not asked about, since losing them costs only time.
