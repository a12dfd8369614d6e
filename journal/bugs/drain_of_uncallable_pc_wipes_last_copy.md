# A drain called a laptop with the last copy safe to wipe

**Found by** a model, as tester of untried leads. The laptop took no calls, and the file's other holders were dead but still listed.

**Cause.** The catalogue lists no copies of a PC that is lost or uncallable. Such a PC was taken to matter only to objects with fewer than three listed copies, absent ones included.

**Fix.** It is also needed while anything is out of reach.

**Test.** `DeparturesTest.aPeerWhoseCopiesAreUnlistedIsNeededWhileAnythingIsOutOfReach`.

**Cost.** While any file is out of reach, draining a lost PC waits, and revoking it needs `--force`.

**Wrong turns.** Counting only present copies, as the tester suggested, would have made such a drain wait for three present copies of everything, which a large office never has.
