# An unreadable folder gave half a day

**Found by** a model, as tester of clients and connectors.

**How it showed.** With `region/DATE.csv` and one region's share away, the other regions' files were stored.

**Cause.** The fault was charged to the folder's own name, which has no date.

**Fix.** Such a folder holds back every day. A broken link counts as one, unless it is stored as a file or named as a table. See [A day is one export](../whole-days.md).

**Test.** `WholeDaysIT.aFolderThatCannotBeReadHoldsBackTheDaysThatItMayHave`, and `whatCanHaveNoUnseenDayHoldsNoneBack` against too much.

**Cost.** One broken link with no date can stop the whole sync.
