# An administrator's snapshot opened a guest's output

**Found by** a model, as tester of rights.

**How it showed.** Bob's private output lay in Ann's folder. An administrator made a snapshot of the folder, and Ann read the output in it.

**Cause.** A snapshot belongs to its folder's owner, and an owner passed every limit. That is sound only if she made it, since making one takes reading all of it.

**Fix.** A snapshot notes whether its owner could read all of it when it was made. If not, others' limits bind her too.

**Test.** `ClosuresTest.anAdministratorsSnapshotOpensNoGuestsOutputToTheFoldersOwner`, `butAGuestCannotShutHerOutOfHerOwnSnapshot`, `ClosedPartsTest`

**Cost.** A snapshot of 0.4.0 has no such note, so it is closed to its owner if it has an output that she can't read in the folder.

**Passed over.** Binding every owner. A guest could then shut her out of her own snapshot afterwards.
