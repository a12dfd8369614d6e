# A name on three PCs

A put's bytes were on three disks, but its name could be on two, or on one. [Keepers](keepers.md) were excused after 2 s or when slow, and members' disks were not counted.

An answer now waits for a true majority of the seats, half of the keepers (three at most), and three PCs in all. `Acknowledgements` has the rule.

| Question | Choice | Why |
|---|---|---|
| Does everything need three PCs? | Only a put's commit, and the news that a job has committed | An office of three would answer nothing with one PC off |
| How does a later leader know that an old job is on three? | The leader logs that, and answers only then | Otherwise `job status` would wait for the third PC after each failover |
| Slow keeper, or sleeping one? | A keeper answers a repeated question with "still storing" | The slow one is waited for; the sleeper costs a second |
| Which entry must be synced? | The last client's change, not the last entry | Reads don't wait for a job's records or the clock's |
| With no keepers? | A put waits for every member that answers | Of seven desktops, three quick seats may include only one holder |

**Cost.** One more commit for each job. A put goes at the pace of the third disk, or of the slowest where there are no keepers. A hung keeper can hold answers for 15 s, if it is
one of too few. In an office of three, a put whose third PC goes just before the commit waits for it, and may exit 3. Nothing was timed.

**Not covered.** The three PCs with the name need not be the three with the bytes, once there are keepers.
