# A change that was made during a read waited for the next heartbeat

**Seen:** empty jobs, one after another on three local peers, each took 1.0 s, though the leader logged their commits after about 0.1 s. The answers came at one point of each second.

**Cause:** MicroRaft sends a follower nothing while it awaits an answer. It then sends what it held back only if that answer confirms new entries, and the answer to a read's round confirms none.
A job's client reads its status at the commit, just as the leader logs that three PCs have that commit. So that entry waited for the heartbeat, and the client waited for the entry.

**Fix:** after any good answer, `Consensus` sends the follower what it still lacks.

| 100 empty jobs, one run each, at a load of 80 to 100 | Median | Nine in ten |
|---|---|---|
| 0.3.0 | 0.12 s | 0.29 s |
| Before the fix | 1.01 s | 1.02 s |
| After it | 0.12 s | 0.15 s |

**Wrong guess:** that the new round of tags was waiting for a tick.

**Test:** `ConsensusTest.anEntryThatIsProposedDuringAReadNeedsNoHeartbeat`.
