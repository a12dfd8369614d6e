# Repair behind a narrow trunk was unfinished after two minutes

**Found by** the fault simulator, in seed 2,000,542.

**How it showed.** 84 of 150 objects were not fully protected 120 s after the faults. Nothing was lost.

**Cause.** A log of that seed's orders, at 984e075f, showed 221 chunks crossing a 40 Mb/s trunk, and 125 of them were third copies. Most of those were of the trash, which outranked the files in use, and was sent across to even out floors that it doesn't need. Also, repair's shares were taken of the 92% of the trunk that is payload, so its 80% was 74%.

**Fix.** The trash's copies stay on their floor. Between jobs, work that borrows the share of last copies makes up the whole 80%. On three floors, parity that waits for one floor's link tries the other's.

**Test.** `RepairTest.theTrashGetsItsThirdCopiesWithoutTheTrunk` and `NarrowTrunkRepairTest`. With the first change alone, switched on at 984e075f as that seed's faults stop, its last order comes after about 65 s.

**Cost.** Between jobs, repair may put 87% of the payload on a trunk, up from 80%. What is restored from the trash may then have to cross.

**On the way.** Making every third copy on its own floor behind a narrow trunk cured the seed too, but three tests hold that a third copy evens out the floors, within the trunk's share. Taking all the shares of the whole trunk moved `NightTest`'s night with departures from 2.83 to 3.27 rooflines, past its bound. It gave the same figure when it applied only before the job, so that figure moves with the random stream. It was taken back. `NarrowTrunkRepairTest` has 461 MB to send, which is 115 s of the share: no order of work can meet two minutes with much more. Of 1,000 seeds from 3,000,000, none then missed the limit, but the slowest took 119 s and the next 97; one of 900 had missed it before parity could change links. The slow ones that were looked at had three floors, 40 Mb/s and 300 MB or more to send from one floor, so the kind is rarer and not gone. Seed 3,000,018 failed on a commit that was not kept, and could not be replayed.

The same searches had two other failures, 3,000,788 and 3,000,107, on commits during this work. Both were the harness's: it removed a state while a job that would write it still ran. In 3,000,788 the trace shows the seed's own fault destroying every copy of a run that was then reported lost. It now waits for the jobs first, and both passed.

**Is the lag that remains a bug?** No. The two minutes are the simulator's limit, for its own small files. The promises give repair an order and shares of each link, and no time, and it is meant to be throttled.
After [the second fix](copies_cross_twice_and_stall_on_three_floors.md), three things make up the time:

| Part | Evidence |
|---|---|
| Bytes over the share. 80% of 40 Mb/s is 4 MB/s, or 480 MB in two minutes | A put from one floor took 86 s where its bytes need 84, and 79 s where they need 78 |
| One copy that keeps the pace at which it was ordered, when a job ends. That was 61 s of the slowest seed's 90: 56 MB at a fifth of the trunk | `RepairTest.whenAJobBeginsOrEndsTheShareChangesWithinOneCopy` holds it to the copies under way, in both directions. For a 64 MB chunk on a 1 Gb/s trunk it is 1.5 s |
| Nothing, for a last copy, which has a share of its own and is rescued on its own floor | `RepairTest.lastCopiesOvertakeABacklog` and `aLastCopyIsRescuedOnItsOwnFloorAndOnlyOnce` |

Changing the pace of a copy under way would take a new order, and new bookings for every link. It would gain time and no safety, and was not tried.
