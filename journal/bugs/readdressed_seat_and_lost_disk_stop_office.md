# A readdressed seat and a lost disk left three desktops with no leader (open only with no bookmark)

**Found by** a model, as tester of the journal's suspects.

**How it showed.** One seat of three restarted at a new address. The leader dropped it, to take it in as a new member, and another seat's disk was lost while there were two. The two sound PCs never elected a leader.

**Cause.** A log at a new address might be a clone's, so it was not [readmitted](../readmission.md). Leaving and joining passes through a group that can lose nobody.

**Fix.** A log that [the bookmark](../bookmark.md) shows to be on the PC that wrote it is no clone's, and is readmitted wherever it runs. The membership never changes.
The first fix also asked that the bookmark be exact, which it isn't after a power cut. But readmission is safe for an old log, so it is enough that the bookmark names this boot or one of this PC's network cards.

**Tests.** `SeatMovesTest.twoSoundPcsOfThreeCarryOnWheneverTheThirdIsLostDuringAMove` and `theyCarryOnAlsoIfTheMoverHadAPowerCut`, and `BookmarkTest.aBookmarkThatAPowerCutLeftBehindKnowsItsPcByItsCardAndVouchesForNoCopy`.

**The simulator** used to load every log as an original. Now a disk is one only once a process has run on it, also if it is a clone, and every other PC can't be known again after a power cut.

**Still open.** A PC whose bookmark is gone, or that has restarted and lists no card, can't be told from a clone. Readmitting a clone can give two leaders, so it leaves and joins, and a disk that is lost in that moment means `admin recover`, which loses nothing.
`SeatMovesTest.theyCarryOnAlsoIfTheMoverLostItsBookmark` is expected to fail.

| Option | Why not |
|---|---|
| Add the PC as a standby before dropping its seat | It holds one log, so for a while it counts as neither |
| Shrink to the leader alone | The same window, for the leader's disk |
| Leave it dormant, as a reserve | A put waits for three PCs |
| Swap its old identity for a new one in one step | The old majority and the new need not overlap, so there could be two leaders |
| Keep the old log dormant beside a new one, and go by way of four voters | It would work: the leader and the mover's two logs are a majority throughout. But a peer would run two seats, and all that counts disks, finds members by name or recovers takes it for one. Not built |
| Keep the member, and have the entry that readmits it name a new random mark in its log | It seems sound for three seats. Both others hold that entry before the mover votes, and ignore any twin without the mark; the mover is the same voter whether or not it commits. But marks must outlive snapshots and be checked in every vote, and a seat restored from before its mark could no longer help a dark office to start. Not built |

No change of members can fix it: each passes through two or four voters, and either needs the third PC.
Both cures put new rules into elections, where a mistake gives two leaders. What they would spare is one command that loses nothing, after three faults of which the last must fall within the move.
