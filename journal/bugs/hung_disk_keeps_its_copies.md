# A disk that hung kept its copies on the books

**Found by** a model, reading the code as fixer of the store.

**How it showed.** A reading that never returned held its copy's place for good, so repair never began. It also stopped that PC's scrubber and every later check. A file system that doesn't say how much is free would have stopped the peer's reports, and made it merely away.

**Cause.** Only an error counted as a fault.

**Fix.** Checks read on another thread, and fail after 15 s without a byte; the copy is then set aside like any unreadable one. Four stalls in a row, each begun after the last was declared, make the disk hung: every copy is set aside at once, none is offered for deletion, and it reports no room. What is stuck isn't asked again until it answers or its silence has doubled, so few threads are lost. A transfer that lasts 5 to 10 s has its copy checked, and is ended if that fails. Free space is measured outside the lock that reports need.

**Test.** `HungDiskTest`. On eight real peers, with pipes in place of one's files, a get was exact in 2 s, and that peer had set everything aside after 72 s. The copies counted again once the files were back. No real block device was made to hang.

**Cost.** A pause of over 15 s has the few copies that were being checked repaired needlessly, and one of over a minute all of that disk's. A thread wakes five times a second to measure. At most one copy in 5 s is read once more for a slow transfer.

**On the way.** Interrupting the stuck thread is no use: closing its channel waits for the read. A limit on a reading's whole time would condemn a slow disk, and counting stalls that overlap would condemn one that paused under many readers. If the peer's own log is on the hung disk and blocks, the PC is still only away.
