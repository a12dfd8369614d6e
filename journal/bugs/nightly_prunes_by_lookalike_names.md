# Names that begin with a date made the nightly script remove recent results

**Found by** a model, as tester of jobs and clients, who read it as a lead.

**How it showed.** Each name such as `/risk/2026-05-04-signed` counted as one of the seven results to keep, so a newer one than meant went to the trash.

**Cause.** The pattern matched the start of a name.

**Fix.** It matches a whole folder name.

**Test.** `NightlyIT.noDayIsDroppedOrLeftStaleInSilence`.

**Cost.** None.
