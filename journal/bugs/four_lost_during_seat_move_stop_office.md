# Four losses during a move of a seat stop the office (open: the other order was worse)

**Found by** a model, in [the journal](../suspicions-tried.md). Shown in the simulator.

**How it shows.** A working seat stands down so that a better PC can take its place. In the round trip before that one is promoted, four of the eight lose power, the leader among them. Five of the former nine still run, but nothing is answered until one of the four returns. Nothing is lost.

**Cause.** The Raft library changes one voter at a time, so nine seats move by way of eight or ten. Eight need five, and so can lose only three.

**What was tried.** Promoting first [stalled 7 seeds of 2,000](../seat-moves.md#the-eighth-voter-again), and this order none. Joint consensus would close the gap, but means changing the library's core.
Never moving a working seat would leave them crowded on the floor that started first, which is a far likelier way to lose a majority.

**Test.** `MajoritiesTest.fourOfNineMayLosePowerWhileASeatMoves`, expected to fail.
