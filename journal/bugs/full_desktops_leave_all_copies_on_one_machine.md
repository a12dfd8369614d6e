# Full disks gave up the last copy off a machine or floor

**Found by** a model, as tester of the core. Shown on real processes.

**How it showed.** Three small desktops beside a server of three peers, or beside another floor, gave up every copy of some chunks while they kept two of others. Without the server, those were gone.

**Cause.** An eviction counted the other peers that had the object, and spared only the last copy off a site.

**Fix.** It asks [`Separation`](../separation.md). The last copy off a machine, switch or floor stays, and one that makes a third machine goes only after parity.

**Test.** `SpreadTest`'s three cases of full disks.

**Cost.** Such a disk may stay fuller than 90%.
