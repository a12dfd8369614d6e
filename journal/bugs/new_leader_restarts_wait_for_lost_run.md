# Each new leader began the wait for a lost run again

**Found by** `EndlessChurnIT`, on two cores.

**How it showed.** A job made no progress for 35 s and nine leaders, with a quorum and its input in reach.

**Cause.** A map whose output is out of reach runs again after as long as it took. That wait was in the leader's memory, so it never ended while leaders lasted less than a cold map had.

**Fix.** The log has the date of each departure, and a new leader counts the time for which the holders have been away already. It also logs the peers that left while there was no leader.
A wrong date can only shorten the wait for a copy that can't be fetched, or leave it as it was.

**Test.** `ShortReignsTest`.
