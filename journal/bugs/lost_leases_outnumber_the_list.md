# A second recovery from tags missed files beyond 100,000 leases

**Found by** a model, as a tester, by reading the code.

**How it showed.** It was shown only in a unit test.

**Cause.** An empty catalogue notes each higher lease that it finds on a disk, up to 100,000. After an earlier recovery, every put has such a lease.

**Fix.** Each stands for a block of 256, which makes room for 25 million.

**Test.** `TagsTest.aMillionLeasesOfALostHistoryAreAllNoted`.
