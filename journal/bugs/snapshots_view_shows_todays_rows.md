# A snapshot's view showed today's rows

**Found by** a model, as a tester.

**How it showed.** `/book@2026Q4/open` changed with each correction of `/book/claims`.

**Cause.** A view's query names live paths, however the view was reached.

**Fix.** The leader says whether a name is in a snapshot, and a view there is refused. The message has its query, so that the user can name the snapshot's tables.

**Test.** `ChangedTablesIT.aViewIsItsQueryOnTheTablesAsTheyAreNow`.

**Cost.** Such a view can't be read, even if its query names only snapshots.
