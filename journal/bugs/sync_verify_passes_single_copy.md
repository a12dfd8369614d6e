# sync --verify passed a file with one copy

**Found by** a model, as tester.

**How it showed.** It exited 0 though three copies couldn't be placed.

**Cause.** The comparison read any one copy.

**Fix.** A file is the same only if three PCs have each of its objects sound. Otherwise it is sent again.

**Test.** `SyncDurabilityIT.verifyingAFileThatIsShortOfCopiesMendsItOrFails`.

**Cost.** Holders check their copies, and a touched file is sent again if one of its three holders is off.
