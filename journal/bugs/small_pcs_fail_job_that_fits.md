# Small PCs failed a job that a larger one was running

**Found by** a model, as tester of upgrades.

**How it showed.** One PC had the memory for a job's only map, and ten didn't. Its backups went to each of those in turn, and after 20 refusals the job failed.

**Cause.** The leader didn't know the PCs' memory allowances, and every refusal counted against the task.

**Fix.** A peer states its allowance in `PeerInfo`, and `Crews` keeps a job to the PCs that it fits. If those are away, it waits and says so. If the office has none, the refusals end the job as before, and `job retry --memory` carries it on. For what the leader can't know, such as a missing interpreter, a host's failure is excused if that PC has run none of the job while another that is present has, or is running the task. [Waiting for absent ones](missing_program_waits_for_ever.md) was a mistake. The excuses end once PCs that have run the job fail the task three times.

**Test.** `MemoryAllowancesTest`, and three tests in `StuckJobsTest`: `pcsThatCannotHostATaskDoNotFailTheJobWhileAnotherRunsIt`, `aJobOutlastsANapOfTheOnlyPcThatCanHostIt` and `aJobFailsSoonIfItsReducesFitNoHost`.

**Cost.** A job whose only large PC never returns waits until that PC counts as lost.

**On the way.** The first rule excused a failure as long as some proven PC hadn't tried the task. With that PC away, a task that fails everywhere would have been retried for ever. Twenty PCs without an interpreter can still fail a job before any other has finished a task.
