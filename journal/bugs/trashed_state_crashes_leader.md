# A purge could crash the leader while it read the trash

**Found by** a model, reading the code as fixer of the store.

**How it showed.** The leader reads new items of the trash 20,000 chunks a tick. If a purge or a quarantine took runs from a kept state that it was half way through, it asked for an object that had left the catalogue, and threw. Shown in a unit test only.

**Cause.** Items of the trash were taken never to change, but kept states do.

**Fix.** An item with a state is read afresh after any such change.

**Test.** `KeptStatesTest.aStateMayLoseItsRunsWhileTheLeaderIsReadingItInTheTrash`.

**Cost.** Those items are read again.
