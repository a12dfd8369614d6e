# A bookmark that was left behind vouches for a backup (open)

**Found by** a model, as tester of [the bookmark](../bookmark.md), which caused it.

**How it showed.** A seat was stopped and backed up, and then ran under 0.2.0, or with another cache folder. It acknowledged a put. The backup was restored, and with a seat that had been off it answered without the put.

**Cause.** The bookmark is believed over the inode, on the assumption that every writer of the log moves it.

**Why it is open.** On this PC, under this release, the two histories leave the same things: a bookmark, and a new file that ends at it. One is a move, and must vote for a moved folder not to stop the office. The other must not.
Not vouching below feature level 2 would close the case of going back; the seat's files don't know the level, and that was not built. Never vouching for a new inode closes both, and brings [that outage](moved_seat_folder_stops_office.md) back. The outage takes a move and one PC that is off;
this takes a backup from exactly the last stop that the bookmark saw, a run without it, a restore, and every PC that has or saw the put being off. So the bookmark stays, and the manual says when to delete it.

**Test.** `BookmarkTest.aBackupIsACopyThoughItsLogWentOnWithoutThisBookmark`, expected to fail.
