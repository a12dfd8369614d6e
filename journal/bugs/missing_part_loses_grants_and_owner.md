# A part lost its grants and its owner if one load lacked it

**Found by** a model, as tester of rights.

**How it showed.** One `put --replace` lacked a shared part. When it came back, its reader was shut out. A part that had been given away came back as the folder owner's, who then read it though it had been closed to her.

**Cause.** The folder's note of a missing part had only the names that it was closed to.

**Fix.** The note also has its grants and its owner. `unshare`, `chown` and a group's end reach it, and it can be unshared by its own name. An output gets neither from it. A writer can't move another's file to such a name, and the notes in a folder that he moves in open nothing.

**Test.** `AbsentPartsTest`

**Cost.** `share` doesn't list a missing part's rights. Of 100 notes, those that close nothing are forgotten first.

**Passed over.** Leaving an empty folder, as `sync --delete` does. It serves no file with rights of its own, and a replacement would no longer be just its source.
