# The nightly script read the backup of a day

**Found by** a model, as tester of clients and connectors.

**How it showed.** `2026-05-01~` counted beside the corrected day.

**Cause.** The script named each entry outright, and such a name is always read.

**Fix.** It takes its names from a pattern, which leaves out what a job would, and stops at any other that isn't a date. The first attempt listed litter in the script itself, and was dropped.

**Test.** `StrayFilesIT.theNightlyScriptLeavesOutTheBackupOfADay`.

**Cost.** Users must copy the script again.
