# Draining one desktop of three could stop the office for good

**Found by** a model, as tester of the core.

**How it showed.** With no fault, `peer drain` printed "safe to wipe", and about one time in three the two seats that were left were the revoked PC and one other.

**Cause.** With two desktops left, one seat is wanted. The revoked seat still answered for some tens of milliseconds, so the plan dropped a sound one.

**Fix.** A revoked member counts as gone from the moment that its revocation is logged, a revoked leader plans nothing, and no membership is proposed whose majority needs a revoked vote. The tester also suspected that going down to one seat left a single log for a moment. It did, as the spare seat erased its log and was then invited again; it now steps down to be a standby.

**Test.** `SeatMovesTest.twoSeatsOfThreeCarryOnWhenTheThirdIsRevoked` and `aSeatThatIsNoLongerWantedKeepsItsLogIfAStandbyIs`.

**Cost.** None.
