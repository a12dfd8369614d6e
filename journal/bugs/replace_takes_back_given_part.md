# `put --replace` took back a part that had been given away

**Found by** a model, as tester of rights.

**How it showed.** A part of Ann's folder was Bob's, closed to her and shared with a nurse. After a replacement of the folder, only Ann read it.

**Cause.** The whole new tree got the owner of its top, and grants last only where the owner stays the same.

**Fix.** Each given part of the new tree gets its owner before its rights are copied (`Inode.ownedLike`). A guest's output gives no such claim.

**Test.** `ClosuresTest.aGivenPartKeepsItsOwnerAndHisRightsThroughAReplacement`, `ClosedPartsTest`

**Cost.** One more walk over each given part at a commit.
