# The dashboard was green for input that a job refuses

**Found by** a model, as tester of the clients.

**How it showed.** A folder with only an unfinished download was "In reach".

**Cause.** The panel checked every file, hidden or not.

**Fix.** It checks the files that a job would read, by the same selection.

**Test.** `DashboardVerdictIT.aFolderWithNothingThatAJobReadsIsNotInReach`.

**Cost.** None.
