# A doubted job waited for a PC that had been revoked

**Found by** a model, as tester of the core.

**How it showed.** It still waited after 300 s, beside five idle PCs.

**Cause.** The rule that awaits a PC which had no doubt never asked whether that PC could return. It was new in this release.

**Fix.** Only PCs that may yet be given a task are awaited: not those that are revoked, draining or in quarantine.

**Test.** `DoubtedOutputsTest.aPcThatCanNeverRunTheTaskIsNotAwaited`.

**Cost.** If that PC was the only one with a tool, the others' outputs count, as they would in an office where no PC has it.
