# A drain gave up the only tag of a file that the catalogue had lost

**Found by** a model, as tester, by reading. Another, as fixer, showed it in the simulator, where the other PCs could write no tags.

**Cause.** A drain or a revocation counted the other copies of each unnamed object, but not its other tags. Only a tag has the file's name and key.

**Fix.** `UnnamedObjects.requireSpare` wants as many other tags as copies.

**Test.** `SalvageTest.noPcIsGivenUpThatHasTheOnlyTagOfAnUnnamedObject`, which fails without the fix.

**Cost.** Such a drain is refused until repair has passed the tags on.

**Under a new leader** it still happened, since a PC's unnamed tags are known only after two sweeps. The same test shows that. While anything is undecided, a drain or a revocation now waits until a sweep has accounted for the PC's tags, and is refused if the PC can't list them.
