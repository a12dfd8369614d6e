# A last copy on a PC that takes no calls was never read

**Found by** a model, as tester of the office under stress.

**How it showed.** A laptop came back behind a VPN after the other holders had lost their disks. The file stayed unreadable.

**Cause.** Every repair has the target fetch. Such a PC has no session, so it gets no orders either.

**Fix.** The refusal that it gets each second now lists objects that no other PC can give, and a target. It sends those that it has, and ordinary repair does the rest. The list has what readers wait for, and what a slow search finds with no callable holder.

**Test.** `UncallablePeersTest.oneThatHasTheLastCopySendsItOutThoughTheCatalogueMayHaveForgottenIt`. The peer's side was tried only on a real cluster of 16, and the simulator doesn't model it.

**Cost.** While such a PC runs, the leader looks at 50,000 rows a second.

**Rejected.** Asking only for the copies that the catalogue lists there. It forgets them while other copies exist, so that fails if the other disks die afterwards.
