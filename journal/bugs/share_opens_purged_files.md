# Sharing a folder opened what had been purged from it

**Found by** a model, reading the code.

**How it showed.** The owner made a snapshot, purged the medical files and then shared the folder. The new reader got them from the snapshot, and neither command had mentioned it.

**Cause.** A file that left a folder limited its snapshots only if it had been more closed than the folder. In a private folder, none is.

**Fix.** The first thing to leave fixes the snapshot's readers, and each later change of rights can only narrow them. A snapshot can be shared by name. `share` and purges name the snapshots that they don't reach.

**Test.** `RightsTest.sharingAFolderOpensNothingThatHadLeftIt`, and the four that follow it.

**On the way.** Limiting the readers at every departure would look through the folder again for each file of a large `rm`. And a limit of "everyone" is none, so `unshare` has to narrow it.
A recovery from tags had the same leak: a removed file could come back inside a folder that was shared, and removed, later. Folders that come back from the trash now have no grants.
