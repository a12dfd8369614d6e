# An output at the limit of a path could not be restored

**Found by** a model, as a tester.

**How it showed.** Its parts were one name too deep, so `trash restore` refused it.

**Cause.** Only the output's own path was checked.

**Fix.** From feature level 2, the submit checks a part's path.

**Test.** `CommandEdgesIT.anOutputThatIsAcceptedCanBeRestored`.

**Cost.** An output may be 63 names deep.
