# A seat whose folder was moved stopped the office

**Found by** a model, as tester of the fix for restores, which caused it.

**How it showed.** Three desktops, one of them off. Another's folder was copied to a new disk and the original deleted. No leader was elected for as long as the third was off, and `status` called the running seat missing.

**Cause.** A log with a new inode is taken for a backup, which votes only once it has heard every other seat.

**First fix, undone.** [The bookmark](../bookmark.md) vouched for a moved log. It [also vouched for a backup](stale_bookmark_vouches_for_backup.md), and did nothing after a power cut or on another PC.

**Fix.** A copy has two honest readings, and no running process can tell which is true. So the seat waits, `status` names the cause and `deskfarm peer moved`, and that settles it: on any PC, under any account, and after a power cut.
The command leaves a note that names that one file, and the next start writes the log anew. A bookmark that shows a later log overrules it.

**Tests.** `BookmarkTest.aLogThatWasMovedIsACopyUntilSomebodySaysSoAndThenNeedsNoNote` and the two after it, and `SeatMovesTest.aSeatThatWasMovedSaysWhatSettlesItAndThenVotes`. The last replaces an expected failure that had the seat vote unaided.
Its move was the very same operation as the restore in `BranchesTest.aLogFromABackupMakesNoMajorityWithOneThatWasOff`, so no system could pass both.

**Cost.** A command and a restart, when the office has no majority without the moved seat. That now includes a tidy move on one PC.
