# A move hid a backup from the list of remainders

**Found by** a model, as tester of the operator's tools.

**How it showed.** The table was moved, and a late output was backed up and purged. The list was empty, though the backup had the row.

**Cause.** A backup looked for each table where it had last been asked about, and passed over any that had gone.

**Fix.** It finds them by lineage. For one that isn't in the tree, it gets no credit.

**Test.** `PlantedMarkerTest.aBackupIsListedWhereverTheTableWasAtTheTime`

**Cost.** A table that was in the trash at a backup needs one more.
