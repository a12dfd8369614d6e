# Files that Databricks had replaced were counted

**Found by** a model, as tester.

**How it showed.** A folder that was written twice, and once in vain, gave all three writes.

**Cause.** `_started_N` and `_committed_N` were litter.

**Fix.** A folder with such markers is read only if they show one write, which committed.

**Test.** `StrayFilesIT.filesThatDatabricksReplacedOrNeverCommittedAreNotRead`, `InputNamesTest`.

**Cost.** Appends look the same by their names, and are refused until the markers are removed.
