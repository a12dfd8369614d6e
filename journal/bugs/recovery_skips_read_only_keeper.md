# Recovery passed over a keeper with a read-only disk

**Found by** a model, as tester of the code's assumptions about its surroundings. It took an older copy, and an acknowledged put was gone.

**Cause.** Reading a copy also cut and synced it, and any error meant "no copy".

**Fix.** A survey only reads, and names peers that can't read all they have. My first fix then made that keeper the founder, which couldn't write its log. A founder now needs a writable disk.

**Test.** `SeatFilesTest.aDraftReplacesTheCopyOnlyWhenInstalledAndDamageCostsOnlyTheLaterPieces` shows that a fetch writes nothing. No test in the project has a read-only disk.

**Cost.** None known.
