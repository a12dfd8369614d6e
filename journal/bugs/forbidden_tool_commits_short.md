# A tool that one PC forbade went unnoticed

**Found by** a model, as tester of the core.

**How it showed.** Dash said "Permission denied" on one PC, and the job committed without 40 of 160 records. 0.4.0 does the same.

**Cause.** Dash doesn't fork for such a command, so nothing exits with 126, and its complaint was not a known one.

**Fix.** That of [the crash in mid-pipeline](crash_in_pipeline_on_one_pc_commits_short.md).

**Test.** `DisturbancesTest.whatMayBeThePcsFaultIsDoubted`.

**Cost.** As there.
