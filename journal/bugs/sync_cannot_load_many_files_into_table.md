# A table couldn't load 9,000 files of one day

**Found by** a model, as a tester.

**How it showed.** The load failed at the limit of 1 MB for a job.

**Cause.** The query spelled each path, and each task's order carried the list of loads too.

**Fix.** The query joins a stored list. The list of loads goes only to the seats, which weigh it. See [loading tables](../loading-tables.md).

**Test.** `TableLoadingIT.aDayMayHaveMoreNamesThanAJob`.

**Cost.** One more small put for each commit.
