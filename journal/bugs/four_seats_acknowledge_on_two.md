# Four seats acknowledged a put on two

**Found by** a model, as tester of suspected faults. It was lost with those two disks.

**Cause.** MicroRaft commits on half of an even number of voters, and we guarded only a reign's first entry.

**Fix.** An answer waits for a true majority: [A name on three PCs](../three-pcs.md).

**Test.** `AcknowledgementsTest.twoOfFourSeatsAreNoMajority`.

**Cost.** A third seat's sync, while there are four.
