# A recovered folder had a gap, and the report named another

**Found by** a model, as tester of [the rings](../rings.md), on real processes.

**How it showed.** A put of `2025/x` and `2026/y` lacked `y`. Its top folder came back with only a later note, and the report named `2025`. A whole put that waited, since one of its files had been moved into such a folder, left its own folder with only a note too.

**Cause.** Only the folders in which an incomplete commit's files were found counted as having a gap.

**Fix.** A tag says which folders are inside a put, and the gap is that of the put's top. A commit that waits makes gaps in its other folders, until no more arise. Going by dates alone was rejected: a move changes the top's, and the parents that a first put makes share it, so one gap would hold back every later put there.

**Test.** `RecoveredFoldersTest.aGapIsNamedAtTheTopOfItsPutAndInEveryFolderThatWaitsForIt`.

**Cost.** Folders from before feature level 2 can only be judged by their dates, so a gap there may hold back more than it must, or be named too low if the put was moved before the upgrade.
