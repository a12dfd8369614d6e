# Each new leader began the wait for a lost run again

**Found by** `EndlessChurnIT`, on two cores.

**How it showed.** A job made no progress for 35 s and nine leaders, with a quorum and its input in reach.

**Cause.** A map whose output is out of reach runs again after as long as it took. That wait was in the leader's memory, so it never ended while leaders lasted less than a cold map had.

**Fix.** The log has the date of each departure, and a new leader counts the time for which the holders have been away already. It also logs the peers that left while there was no leader.
A wrong date can only shorten the wait for a copy that can't be fetched, or leave it as it was.

**Its second half.** The same test then took 5 to 27 of the 30 departures that it allows, in 24 runs. The log of the worst showed one map ordered again under four leaders.
A new leader adopted only attempts at tasks with no winner, so it stopped every rerun, and none could end that took longer than a reign. Orders and reports now name the winner that an attempt replaces.

**And its third.** The worst of the next 24 runs took 26. Eight leaders in a row fell within the 2 s in which they waited for absent peers, so none logged the holders as gone, or reran anything.
A holder that a reader needs is now logged as absent at once. When that has lasted 2 s under earlier leaders, a new one gives it only 0.3 s more. Repair still waits for a leader that lasts. The next 24 runs took 5 to 13 departures.

**Test.** `ShortReignsTest`.
