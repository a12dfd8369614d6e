# An unchanged `put --replace` was acknowledged with one copy

**Found by** a model, as tester of the store. With one disk dead and another full, it exited 0.

**Cause.** `Comparison` asked for one sound copy.

**Fix.** It asks for three, read just now, and otherwise stores the file again, or is refused. A holder that lacks a
copy now says so: before, its silence passed as health.

**Test.** `CopiesIT.aFileThatIsShortOfSoundCopiesIsStoredAgain` and `DiskFaultsTest.aCopyThatIsNotHeldIsNotSound`. Both
fail with the fix taken out.

**Cost.** While many holders are away, the same content is stored again, and is a new input to tokens and incremental
jobs.
