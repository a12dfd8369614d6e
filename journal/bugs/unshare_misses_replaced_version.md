# An earlier version came back open after `unshare`

**Found by** a model, as tester of rights and quotas.

**How it showed.** Ann replaced a part of a shared folder, closed it to Bob, and restored the earlier version. Bob read it.

**Cause.** In the trash, `unshare` took grants away, but closed only parts inside an item. An item itself got its folder's rights back.

**Fix.** The trash gets the same edit as the tree.

**Test.** `ClosuresTest.anEarlierVersionComesBackClosed`, `WhoReadsTest`

**Cost.** `share` doesn't reach the trash, so an item comes back closed even if its folder has been opened since.
