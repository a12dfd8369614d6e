# A backup trusted a chunk that the last one had found damaged

**Found by** a model, as tester of other testers' leads.

**How it showed.** `--verify` met a rotted chunk while its holders were off. The next run exited 0, and could not be restored.

**Cause.** Nothing remembered the damage.

**Fix.** It is marked in `damaged/` before it is fetched. A marked chunk is read by every run that needs it.

**Test.** `BackupRunTest.damageThatCouldNotBeMendedIsRemembered`.

**Cost.** None to speak of.

**Rejected.** Deleting or renaming the file. A read that failed may work next time, and it may be the last copy.
