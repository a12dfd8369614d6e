# A bookmark that was left behind vouched for a backup

**Found by** a model, as tester of [the bookmark](../bookmark.md), which caused it.

**How it showed.** A seat was stopped and backed up, and then ran under 0.2.0, or with another cache folder. It acknowledged a put. The backup was restored, and with a seat that had been off it answered without the put.

**Cause.** The bookmark was believed over the inode, on the assumption that every writer of the log moves it.

**Fix.** The bookmark never vouches for a copy. It also notes when the system last saw the file change, so a backup that is written over the log is caught too.
A move now [takes a person's word](moved_seat_folder_stops_office.md).

**Twins.** Two more ways made an original of a copy at its next start. An orderly stop mended the log, which wiped out the dates that gave it away. And a leader's first beat had it set aside and written anew, before any consent. A copy is now left alone until it may vote.

**Tests.** `BookmarkTest.aBackupIsACopyThoughItsLogWentOnUnderTheLastRelease`, `SeatFilesTest.aLogThatWasOverwrittenInPlaceAndGivenItsOldDateIsACopy`, `BranchesTest.aCopyWhoseLastChangeALeaderLacksIsStillACopyAfterARestart`.

**Cost.** See the bookmark's page.

## Another cache folder

A backup that was made during the other run, and written over the log with a fresh date, still passed: it is ahead of the bookmark. So did any such backup if the peer was then started with a new cache folder, as by hand in place of the service.

**Fix.** A log names the path of its bookmark, and under any other it is a copy. So the bookmark that judges a log is the one that followed it. A log with no name is written anew in the background to get one.

**Tests.** `BookmarkTest.aBackupIsACopyThoughItsLogWentOnWithAnotherCacheFolder` (its last case), `aBackupDoesNotEscapeItsBookmarkByAStartWithAnotherCacheFolder` and the two after it failed before.

**Cost.** A change of cache folder, or a renamed local cluster, makes a copy once. An emptied cache doesn't. One more compaction after an upgrade.

**On the way.** `cluster init` runs outside the service, so every new office would have begun with a copy, and waited 35 s. It now keeps no bookmark. Nor is one named that can't be written, as under 0.2.0's service file.

## A backup that was made under 0.2.0

Release 0.2.0 keeps no bookmark. A backup that is made under it and written over the log has the bytes, the inode and plausible dates of a log that 0.2.0 stopped writing at that moment.
This stayed open while offices were upgraded one PC at a time.

| Option | Verdict |
|---|---|
| Compare the file's date with its last record's | 0.2.0 writes votes with no date, and rewrites the header at each start. A seat that ran with no leader would pass for a backup |
| **Take every log that something without a bookmark wrote last for a copy** | Under rolling upgrades it [stopped offices](second_upgrade_takes_log_for_copy.md) with nobody watching. An upgrade is now one full stop that a person makes, so it is chosen |
| The same for every log of 0.3.0 | Every upgrade would need every seat, to guard against nothing that the bookmark misses |

**Fix.** A log is a copy if it has no generation, or if it has changed in any way since an exact bookmark.

**Cost.** An office that comes straight from 0.1.0 or 0.2.0 needs all its seats on at the first start, or `peer moved` on those that are. `status` says so.

**What is left** is [an image of the disk](seats_from_disk_images_answer_without_put.md) in all but name: a restore in place whose bookmark is deleted too, or is behind because of a power cut.

**Tests.** `BookmarkTest.soIsOneThatWasMadeUnderTheLastReleaseAndPutBackInPlace` and `aLogThatNoBookmarkHasEverFollowedIsACopy`.
