# A kept state outlived the table that its job shipped

**Found by** a model, reading the code.

**How it showed.** A map that joins with a shipped table emits its rows, and `--incremental` kept those runs after the table's purge. Copies shipped before 0.4.0 stayed too, for seven days.

**Cause.** A state knew only its input files, and old code had no sources noted.

**Fix.** A state lists the files that its job shipped, and loses every run with one of them. A job that met a purge while it ran keeps no such state. Old states and old code may hold any file, so they go with the first.

**Test.** `KeptStatesTest.aStateLosesAllItsRunsWithAFileThatItsJobMayHaveShipped`, `PutTest.aPurgeDropsOtherCodeOnlyIfAnEarlierReleaseShippedIt`, `ErasureIT.aPurgedTableLeavesTheStateThatWasMadeWithIt`

**Cost.** Old code is sent once more. Old states were of no use to this release anyway.

**On the way.** Dropping them at the upgrade would need a step outside any record. The first purge is already when old jobs lose their messages.
