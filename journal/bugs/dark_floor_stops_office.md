# A dark floor can stop the office (open: no fix is possible)

**Found by** a model, in [the journal](../suspicions-tried.md). Shown in the simulator.

**How it shows.** The floor with five of the nine seats loses power. Nothing is answered until one of those five returns. Nothing is lost.

**Why it stays.** The other floor can't tell a dark floor from a cut between them. If each could go on alone, a cut would give two histories, and reads that lack acknowledged puts. So one of two floors must be the one that is needed.
The seats are already spread five to four. Seats in [three places](../mornings.md#seats) avoid it.

**Tests.** `MajoritiesTest.soMayTheOther` is expected to fail. Its neighbours show that the smaller floor may go, and that the office goes on when the larger returns.
