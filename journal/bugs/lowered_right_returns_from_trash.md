# A right to write came back from the trash

**Found by** a model, as tester of rights.

**How it showed.** Ann lowered Bob's right from writing to reading, and restored an earlier version of the folder. He could write again.

**Cause.** Only `unshare` reached the trash.

**Fix.** A share for reading also lowers that grant in the trashed versions of its path.

**Test.** `AbsentPartsTest.aRightThatWasLoweredComesBackLowered`

**Cost.** Such a share looks through the trash once.
