# A seat that had only restarted was taken for a clone, and the office had no leader

**Found by** the simulator, as seed 7358, and traced by a model, as fixer of the seats.

**How it showed.** All four PCs were on, and there was no leader two minutes after the faults. Only a restart of one seat would have ended it.

**Cause.** The leader slept with its clock stopped. Meanwhile a seat lost power, restarted and took up its log. To the waking leader that seat's old process had spoken
less than a second ago, so it called the new one a twin, which then stopped voting for good. The third seat was just being dropped, so the group needed that vote.

**Fix.** A process that is turned away is still kept dormant. But it is called a twin only once the other has answered a beat that was sent after it was first heard, which a dead process can't do (`Twins`).

**Test.** `DeposedLeadersTest.aLeaderThatSleptTakesNoRestartedSeatForAClone` failed before the fix. `DisksTest.aSleeperWhoseCloneWasReadmittedStopsVoting` still holds.

**Cost.** A true clone is stopped one or two inquiries later, 0.2 s each. The leader ignores it meanwhile. A leader that runs 0.2.0 can still make the mistake.

**Wrong guesses.** The bookmark and the simulator's stricter disk had no part in it, and nor had two seats' swapping addresses.

**Rejected.** Letting a twin go back to being dormant. Two processes that are known to share a log could then both wake on the two sides of a cut.
