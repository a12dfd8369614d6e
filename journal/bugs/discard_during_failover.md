# A discard during a change of leader deleted whole files

**Found by** a model, as tester of the operator's tools, on real processes.

**How it showed.** The leader died as `admin recover --discard-unnamed` began its search. A running holder counted as absent, and its files were deleted.

**Cause.** To a new leader every PC seems absent at first, and the discard was logged whatever the search had covered.

**Fix.** The request names the PCs that were searched. The leader refuses it if another PC is present with unnamed objects, is joining, or is not yet logged as away.

**Test.** `SalvageTest.nothingIsDiscardedIfTheSearchMissedHoldersThatRun`.

**Cost.** For some seconds after a PC comes or goes, the command may have to be run again.
