# On three floors, chunks crossed twice, and could stay on one floor for good

**Found by** a model, looking for why the slowest fault seeds were still near their limit after [the first fix](repair_unfinished_on_narrow_trunk.md).

**How it showed.** One floor of three took a put of 330 MB alone, behind 40 Mb/s. With 9 simulated PCs it was protected after 117 s, and each chunk had crossed twice.
With 16, repair stopped after 45 s with 87 of 165 chunks still on one floor, and had not gone on after five minutes.

**Causes.**

- A chunk with three copies on one floor and two on another needs a trim. It was sent to the third floor first. So was the fourth copy of any chunk that was on two floors already.
- A chunk that is evening out its floors has a fifth copy for a while. Once those had filled the disks to their limit, each waited for room for its next copy, and a chunk that needed a copy was never trimmed.
- Between jobs, only some protection could borrow the idle share of last copies, and parity that did so sent one sum across for each object.

**Fix.** Copies keep to the floors that a chunk is on, once those are two. Over the limit, a trim comes before an extra copy. All protection that crosses may borrow, and borrowed parity may share a reading.

| Seconds until all is protected | Before | After |
|---|---|---|
| That put, 9 PCs; its bytes need 84 s of the shares | 117 | 86 |
| 16 PCs; they need 78 s | never | 79 |
| The ten slowest of 240 seeds with 40 Mb/s, changed as their faults stop, so that both meet the same damage | 64 to 82 | 39 to 65 |

The first two rows are without the shared reading. The last has the fourth copy's floor and the borrowing; the first of those alone gave 38 to 73.

**Test.** `ThreeFloorsTest.whatOneFloorTookAloneCrossesOnce` and `aChunkThatIsOnTwoFloorsGetsItsFourthCopyOnOneOfThem`, and
`RepairTest.chunksThatHaveAllBorrowedRoomGiveItBackAndThenEvenOut`. Each fails with its part of the fix taken out. The borrowing has no test of its own.

**Cost.** On three floors a chunk lies on two, so a job has more to fetch or rebuild on the third. A rebuild across floors may wait for one group's reading, where it waited for one sum.

**What remains.** Run afresh, 5 of those seeds take over a minute, where 13 did, but the slowest takes 90 s, where it took 82: any change deals a seed other faults.
The slowest had a chunk of 56 MB that was ordered during a job, at a fifth of the trunk, and kept that pace for its 61 s after the job had ended. The others that were looked at fill a floor's link.
No order of work can meet two minutes with much over 450 MB to send from one floor.
