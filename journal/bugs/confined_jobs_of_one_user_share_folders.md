# One user's confined jobs reached each other's files

**Found by** a model, on reading its own fix to confinement.

**How it showed.** A script could write in the folders of its user's other jobs on that PC, so one careless `rm` could spoil another job's answer.

**Cause.** A worker served a user, and Landlock binds a whole worker.

**Fix.** On a confined PC, a job whose code can reach files gets workers and folders of its own. Java code that only computes still shares its user's warm worker. Empty folders of earlier jobs are removed when a worker starts.

**Test.** `ScriptFoldersTest.aConfinedJobReachesNoFileOfItsUsersOtherJobs` and `LandlockTest.onlyOldEmptyPartsThatNobodyUsesAreRemoved`.

**Cost.** Each such job starts a worker on each confined PC, and unpacks its files again. The risk job is not affected.

**On the way.** Binding each script by itself would take a JVM's start for each, or a bound thread in the worker, through which the script could open the worker's memory.
