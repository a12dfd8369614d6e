# A writer could push the owner's output out of the trash

**Found by** a model, as tester of rights.

**How it showed.** In a test, Bob put a `_SUCCESS` of his own into Ann's output, and replaced it three times. Her version was gone for good.

**Cause.** The trash keeps two versions for each user, and told whose a version was by its first file.

**Fix.** It goes by all who stored any of its files.

**Test.** `WritersTest.norIfHeHasPutAMarkerOfHisOwnInIt`

**Cost.** A job that replaces an output looks at each part of the earlier versions.
