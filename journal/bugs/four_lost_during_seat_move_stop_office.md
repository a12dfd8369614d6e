# Four losses during a move of a seat stopped the office

**Found by** a model, in [the journal](../suspicions-tried.md). Shown in the simulator.

**How it showed.** A working seat stood down so that a better PC could take its place. In the round trip before that one was promoted, four of the eight lost power, the leader among them. Five of the former nine still ran, but nothing was answered.

**Cause.** The Raft library changes one voter at a time, so nine seats move by way of eight or ten. Eight need five, and so can lose only three.

**Fix.** A working seat moves by way of ten, which need six and can lose any four. A seat that has gone is still vacated first, since its standby may have gone with it.

**A wrong conclusion.** This stayed open because promoting first had [stalled 7 seeds of 2,000](../seat-moves.md#the-eighth-voter-again). But those stalls came from sleepers that nobody had noticed, and the cure for them was
the other half of that change: a majority of the new voters must answer a fresh beat. The order had been given the credit. The tests of that case pass with either order.

**Test.** `MajoritiesTest.fourOfNineMayLosePowerWhileASeatMoves`, at nine moments of the move.
