# A switch ended a waiting erasure

**Found by** a model, as a tester.

**How it showed.** The office switched releases while `table erase` waited for its job. It exited 1, and said to install a release that was installed. So did a `sync` into a table.

**Cause.** Only `sql` and the wait for a single job handed over.

**Fix.** `table erase`, `table compact` and a `sync` into a table run in `Statements.run`. It lets the new release begin the command again.

**Test.** `StatementsTest.aSwitchMidwayLetsTheCommandBeginAgain`.

**Cost.** The count that such an erasure prints leaves out the rows that went before the switch.
