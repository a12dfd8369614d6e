# sync let only the last ten days settle

**Found by** a model, as tester of clients and connectors.

**How it showed.** A restatement of 14 days left the first four with one region new and the other old.

**Cause.** To save listings, a commit of several days didn't list the source again.

**Fix.** Every commit with a day does. See [A day is one export](../whole-days.md).

**Test.** `WholeDaysIT.oldDaysSettleAsNewOnesDo`.

**Cost.** One more listing for each such commit.
