# A bookmark that was left behind vouched for a backup

**Found by** a model, as tester of [the bookmark](../bookmark.md), which caused it.

**How it showed.** A seat was stopped and backed up, and then ran under 0.2.0, or with another cache folder. It acknowledged a put. The backup was restored, and with a seat that had been off it answered without the put.

**Cause.** The bookmark was believed over the inode, on the assumption that every writer of the log moves it.

**Fix.** The bookmark never vouches for a copy. It also notes when the system last saw the file change, so a backup that is written over the log is caught too.
A move now [takes a person's word](moved_seat_folder_stops_office.md).

**Twins.** Two more ways made an original of a copy at its next start. An orderly stop mended the log, which wiped out the dates that gave it away. And a leader's first beat had it set aside and written anew, before any consent. A copy is now left alone until it may vote.

**Tests.** `BookmarkTest.aBackupIsACopyThoughItsLogWentOnWithoutThisBookmark`, `SeatFilesTest.aLogThatWasOverwrittenInPlaceAndGivenItsOldDateIsACopy`, `BranchesTest.aCopyWhoseLastChangeALeaderLacksIsStillACopyAfterARestart`.

**Cost.** See the bookmark's page.

**What it can't see** belongs with [images of a disk](seats_from_disk_images_answer_without_put.md): a backup that was made during the other run, and whose file doesn't give it away, because 0.2.0 wrote it or it was written over the log with a fresh date.
It is ahead of the bookmark, which then says no more than at a first upgrade. Taking every such log for a copy was built, and [stopped every second upgrade](second_upgrade_takes_log_for_copy.md).
