# A job with `--after` read input from after the first had committed

**Found by** a model, as tester of clients' histories.

**How it showed.** The leader died as the first job ended. `job wait` returned, a file was moved into the input, and the second job read it.

**Cause.** The second job chose its input in a later record, which a new leader put off until the peers had found it. Nothing held changes back meanwhile.

**Fix.** While any job waits, changes of names are decided in turn, and `Chains` starts every job that is due before it lets a decision run. A new leader sizes it by the slots in the log. See [deciding in turn](../deciding-in-turn.md).

**Test.** `JobsTest.aFollowerHasItsInputBeforeAnyChangeThatComesAfterTheCommit`, with and without a failover. The simulator fails any change that passes a due job.

**Cost.** While a job waits, each put, move and removal takes a commit of its own.

**On the way.** A due job that lacked memory used to be tried again later, which would now hold up every change. Failed jobs give way within the same turn instead, and if that can't be enough the job fails.
