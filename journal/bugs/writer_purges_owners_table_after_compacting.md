# A writer purged a table that he had compacted

**Found by** a model, as tester of admitted and suspected bugs.

**How it showed.** It was then in nobody's trash.

**Cause.** A writer may purge what he stored, and a compaction stores every file anew.

**Fix.** Only a table's owner, its folder's or an administrator may purge it.

**Test.** `RestoredRightsTest.aWriterCannotPurgeATableThoughHeWroteAllItsFiles`

**Cost.** None.
