# Disks that were full for seconds ended a job for good

**Found by** the fault simulator, in 2 of 10,000 seeds.

**How it showed.** A sound job of 42 MB failed on a default quota of 245 kB, just after a change of leader.

**Cause.** The default quota takes absent PCs to be like present ones. The only ones that had joined the new leader had full disks.
Scratch files, an owner's download or a hung disk shrink the estimate in the same way, and a job's end can't be undone.

**Fix.** `RoomSurvey` has no estimate while fewer than three present disks have room, since nobody can then add a byte.
Running jobs are judged by the most room that this leader has seen in ten minutes. Puts and submits, whose refusal loses nothing, go by the present.

**Rejected.** Going by the allowances, which may be far above what a disk has. Leaving out every full disk, which doubles the estimate if half stay full.

**Test.** `DefaultQuotaTest`.

**Cost.** When the room shrinks for good, a job may keep its old quota for ten minutes. A new leader remembers nothing, so it may still end a job if the disks are nearly full as it starts.
