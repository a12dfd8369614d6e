# The gateway didn't say what a table leaves out

**Found by** a model, as tester of the clients.

**How it showed.** `.tables/h.csv` lacked the rows of `/h/_late/y.csv`, with no word anywhere.

**Cause.** The list of hidden files, which `get --table` prints, was dropped.

**Fix.** The gateway prints it, each time that it makes the table. S3's answers have no place for it.

**Test.** `GatewayReadersIT.whatATableLeavesOutIsNamed`, which failed before.

**Cost.** None.
