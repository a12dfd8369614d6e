# A leader flooded a slow standby with a snapshot's parts

**Found by** a model that played the seats' chaos trial with snapshots of several slow parts. One seed in 43 never ended: the leader had sent 20,000 parts in a simulated second. No release had it.

**Cause.** To send [four parts at a time](../slow-standbys.md), the leader added three whenever a member asked for part 0, 4, 8 and so on. But the Raft library ignores an answer to any message but its latest,
and writes again after a second. A late pull thus got the three, and not the part that it asked for. Once only that part was missing, each of the three drew the same pull again, and those were late too. No message had to be lost.

**Fix.** Seconds until nine seats were filled again, with pulls that take up to 2 s. Each is one simulated run.

| Option | 8 parts | 33 parts |
|---|---|---|
| Before | Stopped at 1,000 parts sent | The same |
| Add parts only to a pull that the library heeds | 7.9 | 31.7 |
| **Any pull moves a window on, and no part is added twice** (`SnapshotWindows`) | 3.5 | 9.3 |

**Test.** `SlowStandbysTest.aNewcomerWhoseAnswersComeLateIsNotFloodedWithParts`. Whether this slowed the standbys of [the second storm](../fleet-runs.md), whose round trips were as long, is not known.
