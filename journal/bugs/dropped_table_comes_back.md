# A dropped table came back

**Found by** a model, as a tester.

**How it showed.** A table was dropped while `CREATE OR REPLACE ... AS FROM` itself ran. Both exited 0, and the table was there.

**Cause.** A `DROP` was a plain removal, which waits for nobody. A replacement never checked what it replaced.

**Fix.** The seats apply a `DROP` only if no statement has the table, and the client waits as any writer does. Every change names the commit that it found, so `rm` and `mv` fail it too.

**Test.** `RepeatedStatementsIT.aTableThatIsBeingReplacedStaysDroppedOrRemoved`.

**Cost.** A `DROP` waits for a stalled statement. `job cancel` or `rm` ends that.
