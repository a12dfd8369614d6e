# A drain ended when a PC with set-aside copies went off

**Found by** a model, as tester of the core, and another while it fixed the store.

**How it showed.** A drain rightly waited for a PC with read errors. The PC was restarted, and the drain at once called it safe to wipe, though it had the last copy of a chunk.

**Cause.** The count of set-aside copies came from the live session, and no session counted as none.

**Fix.** Only a present peer can say that it has nothing unlisted. For any other, a drain waits until every file has three copies, and a revocation needs `--force` while anything has none.

**Test.** `DeparturesTest.anAbsentPeerIsNeededWhileWhatItHasSetAsideMayBeTheLastCopy`. The tester's script and its control hold.

**Cost.** While a file is lost for good, an absent PC's drain waits until that file is purged or the PC is on.

**On the way.** The catalogue's mark on damaged objects would have been narrower, but a copy that is set aside at a start is only reported missing.
