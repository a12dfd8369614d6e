# `job cancel` discarded an answer and said that it had failed

**Found by** a model, as tester of `deskfarm sql`.

**How it showed.** For a query that was being printed it said "already committed" and exited 1, yet the answer was gone.

**Cause.** The command took any state but cancelled for a failure. A query whose answer is waiting has committed.

**Fix.** It says that the answer is given up, and exits 0. The leader still refuses to cancel any other committed job.

**Test.** `QueryEdgesIT.cancellingAQueryThatIsBeingPrintedSaysThatItsAnswerIsGone`.

**Cost.** None.
