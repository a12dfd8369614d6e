# The dashboard called a counted loss unknown

**Found by** a model, which compared the page with `job explain`.

**How it showed.** After a change of leader, the page said "losses to departures unknown" of a job that had lost no attempt. It also showed "1000 MB" where `job explain` had "1.0 GB".

**Cause.** The page's words were from before [a new leader took over the count](attempts_lost_with_leader.md). A size got its unit before it was rounded.

**Fix.** The page gives the count, above `job explain`'s own note of what it leaves out. Sizes are rounded first.

**Test.** `ServerTest.departuresAreCountedThroughAChangeOfLeader` and `aSizeThatRoundsUpTakesTheNextUnit`.
