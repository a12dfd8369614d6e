# A recovery let a PC in quarantine compute again

**Found by** a model, as the developer of [tags](../tags.md).

**How it showed.** In the simulator, PCs in quarantine had their slots back after `admin recover --from-tags`.

**Cause.** Only the catalogue knew of a quarantine.

**Fix.** The leader tells the PC, which keeps a note with the coordinator's epoch beside its objects. A leader of another epoch puts it back in quarantine. One of the same epoch knows better, so `peer clear` works while the PC is off.

**Test.** `SalvageTest.aQuarantineOutlivesTheCatalogueUntilItIsCleared`, and `QuarantineNoteTest`.

**Cost.** A PC that was cleared while off, and has not been on since before a recovery, must be cleared again. One that has been off since before its quarantine has no note. The reason and the list of outputs are not kept.
