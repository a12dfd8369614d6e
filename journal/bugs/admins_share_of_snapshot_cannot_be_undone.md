# An administrator's share of a snapshot with its owner could not be undone

**Found by** a model, as tester of the fixes to rights.

**How it showed.** After `unshare`, which exited 0, the owner still read a guest's private output in the snapshot. The notice blamed a group or everyone.

**Cause.** [The share](admins_snapshot_shuts_owner_out_for_good.md) set the flag which says that she could read all of it when it was made, and nothing clears that.

**Fix.** The share is noted in a field of its own, which goes whenever her grant does. It holds her name, so it doesn't pass to a new owner. The notice says when she reads as the owner.
Clearing the old flag would have shut her out of a snapshot that was hers to read from the start.

**Test.** `ClosuresTest.andCanShutHerOutAgain`, `ClosuresTest.butNotOutOfOneThatSheCouldReadWhenItWasMade`

**Cost.** One more field in a snapshot's record.
