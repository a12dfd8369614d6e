# A live file stayed trash to the leader

**Found by** a model, as tester of other testers' leads.

**How it showed.** A folder was restored, a file moved out, and the folder removed again, just after the leader's pause. The file lost its parity.

**Cause.** The two items of the trash were equal, since the store's clock had not moved, so the leader kept its old count.

**Fix.** Items are compared by identity. The index also catches up before it calls anything trash, and not only at a tick.

**Test.** `TrashedDataTest.aFileThatLeftAnItemIsLiveThoughItsFolderCameBack`, and the seeded recount. No test needs the comparison by identity any more, since a fix to rights has given each item a number of its own.

**Cost.** The trash's list may be walked for each change, where it was at most once a tick.
