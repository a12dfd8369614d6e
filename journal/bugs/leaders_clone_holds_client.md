# A client that had the address of the leader's clone never found the leader

**Found by** `SeatFaultsIT.aClonedDiskNeverCountsAsAnotherCopy`, which failed once: a put had no answer for 30 s, while the clone's original led. The client's addresses were not kept, so the cause is inferred from the seats' logs and reproduced in simulation.

**Cause.** A leader passes on the address of whichever twin it heard last. The clone answered in the new leader's name that it didn't lead. Others gave the right address, but hearsay displaces only an address that fails.

**Fix.** A search that has lasted 3 s also asks at each seat's other address, and takes the address of the one that says that it leads.

**Test.** `BranchesTest.aClientThatWasSentToTheLeadersCloneFindsTheLeader`.

**Rejected.** Turning to the other address whenever the supposed leader denies it. That passes the test too, but every leader that resigns could then be sought at a dead address.
Asking only at the leader's other address failed the test: a client that hears the clone first doesn't learn who leads.
