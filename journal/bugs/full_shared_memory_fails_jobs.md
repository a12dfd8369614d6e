# A full /dev/shm failed small jobs

**Found by** a model, as tester of the design's assumptions. After another program filled it, a job failed with 145
failed attempts.

**Cause.** The peer asked for room only after each 16 MB, however old the answer, and a failed write failed the reduce.

**Fix.** Each gathering asks afresh. After a failed write it reads those pieces again, to the disk.

**Test.** `FullSharedMemoryTest`, whose first case was written as a known bug. No test fills the memory in
mid-gathering.

**Cost.** None. Pieces that another program deletes from `/dev/shm` in mid-job are not dealt with here.
