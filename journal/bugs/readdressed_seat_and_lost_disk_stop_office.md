# A readdressed seat and a lost disk left three desktops with no leader

**Found by** a model, as tester of the journal's suspects.

**How it showed.** One seat of three restarted at a new address. The leader dropped it, to take it in as a new member, and another seat's disk was lost while there were two. The two sound PCs never elected a leader.

**Cause.** A log at a new address might be a clone's, so it was not [readmitted](../readmission.md). Leaving and joining passes through a group that can lose nobody.

**Fix.** A log that [the bookmark](../bookmark.md) vouches for is no clone's, and is readmitted wherever it runs. The membership never changes.

**Test.** `SeatMovesTest.twoSoundPcsOfThreeCarryOnWheneverTheThirdIsLostDuringAMove`.

**Cost.** Where the system lists no network cards, a clone of a whole disk that was made at an orderly stop can be readmitted at another address while its original is off. After a power cut, or with no bookmark, a readdressed seat leaves and joins as before.

**On the way.** Adding the PC as a standby before dropping its seat doesn't help: it holds one log, so for a while it counts as neither.
