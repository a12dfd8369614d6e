# A lost history's list of revocations replaced the new one

**Found by** a model, as tester of the operator's tools.

**How it showed.** Old seats came back after a recovery, with a longer list. Every PC forgot the new one, and an administrator who had been revoked since could run `admin recover`.

**Cause.** A list's version is the sum of its generations, which orders only the lists of one history.

**Fix.** A process keeps every signed list that bars somebody whom its others don't, and passes them on together. One that has led signs their union, which 0.2.0's PCs then take too.

**Tests.** `IssuerTest.theListsOfTwoHistoriesBothCountWhicheverIsMetFirst` and `aShorterListReachesTheLeaderWhoSignsBoth`.

**Cost.** Until the union is signed, each new connection carries the lists whole.
