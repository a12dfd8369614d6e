# A drain gave up the only copy of a file that had yet to come back

**Found by** a model, as tester of the operator's tools, on real processes.

**How it showed.** After a recovery, a late PC was called safe to wipe while it had the last copy of an unnamed object.

**Cause.** Drains and revocations looked only at the catalogue's objects.

**Fix.** Both are refused while a leaving PC has an unnamed object with too few copies on other present PCs, or is absent while any object is unnamed.

**Test.** `SalvageTest.aDrainWaitsForFilesThatHaveYetToComeBack`.

**Cost.** A job that ran during a recovery leaves unnamed objects too, so a drain may need `--discard-unnamed` first, and revoking a destroyed PC may need `--force`.
