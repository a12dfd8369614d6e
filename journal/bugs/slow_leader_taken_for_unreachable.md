# A slow leader was taken for one behind a firewall

**Found by** a model, as reader of the journal, where runs on full cores had changed leader with no fault, and once promoted no standby for 16 s.

**How it showed.** In the seats' simulator, with every message 0.8 s late, the leader changed six times, and two empty seats took 244 s to fill.

**Cause.** Members test the leader with a new connection, and give it 2 s. A handshake takes several round trips, so on a slow leader all the tests failed, and it stood down for a successor that was as slow. Each change threw away the move of seats that was under way.

**Fix.** A member's word counts only while its echoes, on the connection that it has, come back within 0.4 s. The same run now keeps its leader, and fills the seats in 21 s. A leader also logs why it steps down, and a member why it gives up on one.

**Test.** `SeatMovesTest.aLeaderStaysAndFillsSeatsThoughEveryMessageIsLate`.

**Cost.** A leader that is both walled off and that slow stays.

**On the way.** Whether this is what happened on the real machines isn't known: their logs are gone, and their virtual machines were not available. There the leader stayed while no standby was promoted, which this doesn't explain. A first guess, that a late standby never looks current for long enough, made no difference in the simulator, and was taken out. A leader whose whole process is starved for 2 s is still replaced, as it can't be told from one that sleeps.
