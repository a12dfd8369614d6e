# After a recovery that lost changes, nothing showed the loss or freed its room

**Found by** a model, as the developer of keepers, who left it in the journal.

**How it showed.** It was read, not run: `fsck` goes by names, so it passed while the lost files' objects stayed on the disks for good.

**Cause.** Their leases were marked unknown, which rightly kept them from deletion, and nothing ever looked at them again.

**Fix.** `admin recover` brings back what it can, and names what lacks a chunk. `fsck` counts the objects that still have no name. `admin recover --discard-unnamed` closes the unknown leases, which frees them on absent PCs too. An object that gets a name is taken over at once, so a later purge frees it.

**Test.** `SalvageTest.whatStaysUnnamedIsCountedAndFreedOnlyOnRequest` and `aSalvagedFileThatIsPurgedLeavesAnAbsentHolderOnItsReturn`, and `SeatsLostIT`.

**Cost.** The catalogue lists each object that it has taken over, until the next discard. `fsck` still exits 0 for unnamed objects, since a recovery that lost nothing leaves some too: a running job's, for one.

**On the way.** Freeing them after some days was rejected. A log that was set aside may name them, and files of earlier releases have no tags.
