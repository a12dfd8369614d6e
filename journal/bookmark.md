# Telling a restored log from an original

A seat's log may vote without a leader only if it has forgotten nothing. The first rule took every file with a new inode for a backup. That missed a backup
that was written over the log, and stopped an office whose folder had only been moved.

**The bookmark** is the log's generation, length and time of change, among the account's caches. It is written after each sync, before anybody is told.
A log that ends before it has forgotten something. So has one that ends at it, but was written to since.

## It only condemns

At first the bookmark also vouched: a new file that ended at it was taken for a moved one. That [gave a wrong answer](bugs/stale_bookmark_vouches_for_backup.md),
since a log can go on without this bookmark. A move, and a restore of a backup that was made at the same stop, leave the same things on this PC.
The other seats can't tell either: one that was cut off while the log ran on hears exactly what it would hear after a move.
Only the person knows, so the seat waits, `status` says why, and `peer moved` settles it.

The bookmark still vouches for one thing: that a file which is no copy is on the PC that wrote it. Such a log [is readmitted](readmission.md) at any address.

| Doubt | Answer |
|---|---|
| It isn't synced with each commit, so a power cut leaves it behind | It is exact only in the boot that wrote it, or if it was synced at a stop. Otherwise it condemns only a log that ends before it |
| The process is killed between the log and the bookmark | It is marked before each write, and a marked one isn't exact |
| A copy is found, and then the PC restarts | The bookmark is synced as exact, and the log is not even mended, until it is written anew |
| A disk's image is started on another PC | It names the permanent addresses of the network cards. With none in common, the log is a copy |
| 0.2.0 runs meanwhile, and writes the log anew with no generation | Such a log is compared by its epoch, term and index |
| The peer runs with another cache folder | The log names its bookmark's path, and is a copy under any other |
| Two folders of one peer run on one PC | The second finds it locked |
| It is missing, damaged or can't be written | The inode decides |

| Option | Why not |
|---|---|
| Let a copy vote beside one intact log | With three seats, the commit may have been on the restored one and the one that is off |
| A running seat vouches for a member that said goodbye at the same index | Wrong if it was cut off since, and no help after a dark night |
| Vouch only from feature level 2 | The log can still go on with another cache folder |
| That, and a log names the very file of its bookmark, and a quorum records each waking of a copy | It would let a tidy move on one PC pass unaided. It is a new protocol, makes a copy of every log whose caches are emptied, and does nothing for a move to another PC |
| Sync the bookmark with every commit | A second sync on every commit's path, only to notice a foreign write just after a power cut |
| A flag of `peer run` for a move | It would stay in the service's file, and vouch for the next restore |

**Costs.** Two small writes without a sync and one `stat` for each sync of the log, and a sync at start and stop. A file outside the folder.
Each of these makes a copy once, which matters only if the office has no majority without it: a move, `chown` or `chmod` of the log, a hard link to it, a new cache folder,
and the replacement of a PC's only network card.

**Not run:** systemd's `CacheDirectory`, a real second PC, a real power cut, and the list of cards outside Linux. `BookmarkTest` stands in for the second and third.
Windows has no inode or time of change to go by.
