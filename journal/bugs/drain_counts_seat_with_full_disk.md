# A revocation counted on a seat whose disk was full

**Found by** a model, as tester of the core.

**How it showed.** Three desktops, one with a full disk. `peer revoke` of another exited 0, and there was no leader from then on. `status` named neither the cause nor that PC.

**Cause.** The check for a majority counted every published seat that had a session. A seat that can't write keeps both.

**Fix.** It counts the voters of the newest membership that the leader can reach, and that don't ask to be replaced. `status` lists failing seats, and with no leader says whose disk is stuck. The twin, found by reading: a move of seats could count on a member whose revocation was in the log. No membership is now proposed unless a majority of it is unrevoked and has just answered.

**Test.** `RevocationsTest.seatsThatCannotWriteDoNotMakeUpForOneThatIsRevoked` and `aVoteIsNotCountedOnFromTheMomentThatItsRevocationIsLogged`; `SeatMovesTest.aSeatWhoseDiskTakesNothingIsKnownNotToWork` and `noMoveCountsOnASeatThatIsBeingRevoked`.

**Cost.** Other records wait for a revocation's commit. A disk counts as stuck only after 10 s; demanding that seats be up to date within a second would refuse drains in any busy office.
