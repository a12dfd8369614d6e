# A part that had been shared by name wasn't closed by `unshare`

**Found by** a model, as tester of rights.

**How it showed.** Ann shared a part with Bob, unshared it, and later shared its folder. Bob read the part.

**Cause.** `unshare` took the grant away or closed the part, but did both only if the folder was shared already.

**Fix.** It always closes a part. If the part's list of closed names is full, the grant still goes.

**Test.** `ClosuresTest.unsharingAPartThatWasSharedByNameClosesIt`, `ClosedPartsTest`

**Cost.** To open such a part again, share it by its own name. Sharing its folder says so.
