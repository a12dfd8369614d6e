# Telling a moved log from a restored one

A seat's log may vote without a leader only if it has forgotten nothing. The first rule took every file with a new inode for a backup. That stopped
an office whose folder had only been moved, and missed a backup that was written over the log.

Nothing in the folder can settle it. A move, and a restore of a backup that was made at the same stop, leave the same bytes and the same kind of inode.
The other seats can't either: one that was cut off while the log ran on hears exactly what it would hear after a move.
So the evidence has to be on the PC, and outside the folder.

**The bookmark** is the log's generation and length, among the account's caches. It is written after each sync, before anybody is told.
A log that ends before it has forgotten something. A log that ends at it hasn't.

| Doubt | Answer |
|---|---|
| It isn't synced with each commit, so a power cut leaves it behind, where it may match a backup | It vouches only in the boot that wrote it, or if it was synced at a stop. It can still condemn |
| A restore of the whole PC's files brings it back too | It has its own inode and creation time, and a copy of it vouches for nothing |
| A disk's image is started on another PC | It names the permanent addresses of the network cards. With none in common, the log is a copy |
| Two folders of one peer run on one PC | The second finds it locked |
| It is missing, damaged or can't be written | The inode decides, as before |

| Option | Why not |
|---|---|
| Let a copy vote beside one intact log | With three seats, the commit may have been on the restored one and the one that is off |
| A running seat vouches for a member that said goodbye at the same index | Wrong if it was cut off since, and no help after a dark night |
| Sync the bookmark with every commit | A second sync on every commit's path |
| A command that declares a move | People find out that they need it from the outage |

**Costs.** One small write without a sync for each sync of the log, and a sync at start and stop. A file outside the folder.
A disk that is moved to another PC, or a PC's only network card that is replaced, makes a copy once.
So does going back to 0.2.0 for long enough that it writes the log anew.

**Not run:** systemd's `CacheDirectory`, a real second PC, and a real power cut. `BookmarkTest` stands in for the last two. Outside Linux there is no boot id or list of cards,
so the bookmark vouches only after an orderly stop, and doesn't notice a clone of a whole disk.
