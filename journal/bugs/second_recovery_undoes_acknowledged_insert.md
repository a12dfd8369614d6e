# A second recovery swapped a table for the lost history's version

**Found by** a model, as tester of the operator's tools.

**How it showed.** A table came back while some PCs were off, and was inserted into. When they returned, the advised second `admin recover` put a later head of the lost history into its folder, and the new row was gone. With one job more, the table became a mixture that it never was.

**Cause.** Any file of a table could join any folder that was a table, and the head with the highest name counts. The two histories could also give equal names, since a name had the job's number modulo a million, and a recovery skips jobs by the million.

**Fix.** A commit joins a table only if that table's head lists one of its files. Any other gets a folder of its own. A commit's number now ends in nine digits of a hash of the job's whole number and its time. See [the design](../recovering-tables.md).

**Test.** `RecoveredTablesTest.everyVersionIsOneThatItHadAndTheLastComesBack`.

**Cost.** More folders such as `/recovered-2`. Names are three digits longer.
