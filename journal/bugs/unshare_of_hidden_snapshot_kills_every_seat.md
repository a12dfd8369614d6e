# One `unshare` stopped every seat, also after a restart

**Found by** a model, as tester of the store.

**How it showed.** A put brought two spellings of one folder, and a name that hid a snapshot in one of them. Unsharing the snapshot by the other spelling threw while the record was applied.

**Cause.** The snapshot was looked up again by its own spelling, which was hidden. A put checked neither kind of name.

**Fix.** There is no second lookup. A put is refused if it has two spellings of a name, or [a snapshot's name](folder_moved_in_changes_snapshot.md). A sync's commit takes the spelling that the folder has by then. What is already stored loads as it is.

**Test.** `FolderSnapshotsTest.oneThatAnEarlierReleaseLetBeHiddenCanBeUnshared`, `SpellingsTest.noFolderGetsTwoSpellingsOfOneName`

**Cost.** Such a put is refused only at its commit, after its data was sent.
