# A reduce's second run deleted its fold

**Found by** a model, as tester of jobs.

**How it showed.** An incremental job whose reducer wrote to a shipped file never ended on the night of its first fold.

**Cause.** The fold's runs lay in the reduce's folder, which is emptied before a second run.

**Fix.** They go to [the peer's own folder](confined_jobs_link_makes_peer_delete_copies.md) for the attempt.

**Test.** `KeptRunsTest.aFoldsRunsOutlastTheEmptyingOfTheReducesFolder`, in `peer`.

**Cost.** None.
