# A package unpacked over an old one kept the old start-up cache

**Found by** a model, as a tester.

**How it showed.** Each command printed errors about the cache.

**Cause.** The cache counted as fresh if the jar was not newer, and an unpacked jar has the date of its packing.

**Fix.** The launcher records the jar's size and date, and wants both equal.

**Test.** `PackageCacheTest`.

**Cost.** One more small process for each command.
