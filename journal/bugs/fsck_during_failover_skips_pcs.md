# `fsck` across a change of leader left running PCs unread

**Found by** a model, as tester of the operator's tools.

**How it showed.** `fsck` began as the leader froze, and a holder with a damaged copy was 2 s late in finding the new one. It was not asked to read, and the command exited 0 with no word of it.

**Cause.** The command took the present PCs from `status`, which a new leader answers at once. The report that it asked for afterwards was held until they had arrived, and counted them.

**Fix.** It asks for a report first, so the PCs are listed after that wait. A check of one path waits in the same way.

**Test.** `StoreTest.aCheckAsksThePeersThatANewLeaderWasStillWaitingFor`.

**Cost.** A full `fsck` goes through the catalogue's report twice, which is little beside reading every copy.

**What remains.** A PC that comes back while the others are reading is not checked in that run, as it was not present.
