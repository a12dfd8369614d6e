# A selection froze the dashboard's verdict

**Found by** a model, as tester of the clients.

**How it showed.** "In reach" stayed green after the input had gone, for as long as it was selected.

**Cause.** The page never replaced a node that held the selection.

**Fix.** It replaces whatever has changed, and keeps the unchanged nodes around it.

**Test.** `DashboardVerdictIT.aSelectedVerdictStillChanges`.

**Cost.** Text that changes loses its selection.
