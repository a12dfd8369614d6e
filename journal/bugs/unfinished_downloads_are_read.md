# Unfinished downloads were read

**Found by** a model, as tester of input files.

**How it showed.** Firefox's, Edge's and Safari's leftovers beside a file added 120 rows to its 100.

**Cause.** Only Chrome's ending was known.

**Fix.** `.part`, `.partial`, `.download` and `.opdownload` are hidden too, and the job says that it left them out.

**Test.** `AwkwardFilesIT.everyBrowsersUnfinishedDownloadIsLeftOut`

**Cost.** Data in a file with such an ending must be named outright.
