# After 16 elections, a second history cut back the log that had a put

**Found by** a model, as tester of the seats' fixes.

**How it showed.** Two seats of three started from images, and elected 18 leaders before the third was back. Its log was cut back and not set aside, and after `admin recover` the put's name was gone.

**Cause.** [A lineage](../branches.md) told of the last 16 reigns, and an earlier commit was let pass. Keepers gave up their copies for the same reason, and a recovery ranked the second history as complete.

**Fix.** A lineage says if it is abridged, and the whole one, of up to 4,096 reigns, is used wherever that matters.

| Who | What |
|---|---|
| A member whose last commit or change is older than a beat's lineage | Heeds neither that leader nor a removal until it has asked for the whole one. That takes no quorum |
| A leader that is shown an old commit which it lacks, by a member, a keeper, a peer or a client | Tells the whole one to everybody from then on, so the usual rules for two histories apply |
| A recovery | Gets each log's whole lineage, and completes a copy's from those |

**Tests.** `BranchesTest.aHistoryFromDiskImagesYieldsAlsoAfterManyElections` and `keepersKeepWhatRestoredSeatsLackAlsoAfterManyElections` failed before. The two after them check that a seat which was only away is not harmed.

**Cost.** A seat that is that far behind, or restarts after 16 elections with no change, waits one more beat. A whole lineage has up to 100 kB.

**Limits.** A commit from before 4,096 reigns still passes. A recovery that finds the second history only as a keeper's copy goes by its 16 reigns.
A desktop can still follow a second history that has changes of its own before it has been told the whole lineage. Its log is then set aside, not lost.

**Rejected.** Always telling the whole lineage: it is in every beat, seating and piece of a copy. Setting aside every log that is too old to check: a PC that was only on holiday would keep old keys on its disk.
